# Completion ran a pool's name as a command

**Found by** a model that tested access control. A restricted admin created two pools with backticks in their names, and two presses of Tab ran them in the operator's bash.

**Cause.** Bash inserts the common prefix of several matches without quotes. Cobra's scripts for bash, zsh, fish and PowerShell all evaluate the command line at the next completion. A name such as `--url=…` would also have become a flag.

**Fix.** The command offers only names of letters, digits and `_./:@+-` that start with none of `:@+-`. The rule is in the command, so it covers every shell, and scripts that are already installed. Quoting in the command cannot work: it does not know the shell.

**Cost.** Other names, such as those with a space, are not completed.

**Tests.** `TestCompletionOffersOnlyNamesThatShellsReadLiterally`.
