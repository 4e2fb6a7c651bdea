/*
 * "Uses of an id" in settlement.md: an id is granted in one pool, that pool is deleted, and the id
 * is granted in another. One release, which names no pool, succeeds on either use.
 *
 * The second grant can be attempted at any time without a response. The inherited log ends after
 * any step, and may be compacted. The file starts at any step up to there.
 */
mtype = {
  correct,
  bug_every_line_in_last_use,
  bug_compaction_ignored,
  bug_attempt_begins_use,
  bug_attempt_ends_compaction_check,
  bug_line_before_deletion_kept,
  reach_import_before_response,
  reach_ambiguous_line
};

#include "variant.h"

/* The number of each step, or 0. Those from file_start on are lines, and those up to log_end are inherited. */
byte first_grant, deletion, attempt, second_grant, second_response, release;
byte step_count, file_start, log_end;
bool has_first_use, is_release_of_last_use, is_compacted;
hidden byte is_selected, is_ambiguous, is_earlier_use_known, is_saved, first_line, compaction_end, is_exact, is_unreached;

#define is_listed(step) (step > 0 && step >= file_start)
#define is_inherited(step) (step > 0 && step <= log_end)
#define is_id_unused (!has_first_use || deletion > 0)

inline take_step(step) { step_count++; step = step_count }

inline assign_release() {
  is_saved = is_release_of_last_use && is_inherited(release);
  /* A compaction drops the first record and its results. */
  is_earlier_use_known = has_first_use && (is_listed(first_grant) || !is_compacted);
  first_line = (is_listed(attempt) -> attempt : second_response);
  compaction_end = (is(bug_attempt_ends_compaction_check) -> first_line : second_response);
  is_ambiguous = false;
  if
  :: release > second_response || is(bug_every_line_in_last_use) -> is_selected = true
  :: else ->
     if
     :: is_earlier_use_known && release < deletion ->
        is_selected = is(bug_line_before_deletion_kept) || is(bug_attempt_begins_use) && release > first_line
     :: is_earlier_use_known && release > deletion -> is_selected = release > first_line; is_ambiguous = !is_selected
     :: else ->
        is_ambiguous = !is_saved && is_compacted && !is(bug_compaction_ignored) && release < deletion && deletion < compaction_end;
        is_selected = !is_ambiguous
     fi
  fi
}

active proctype run_shard() {
  if :: has_first_use = true; take_step(first_grant) :: skip fi;
  do
  :: deletion == 0 -> take_step(deletion) /* Without a first use, it is that of another id's pool. */
  :: attempt == 0 && second_response == 0 -> take_step(attempt);
     if :: is_id_unused -> second_grant = attempt :: skip fi
  :: second_response == 0 && is_id_unused -> take_step(second_response);
     second_grant = (second_grant > 0 -> second_grant : second_response)
  :: release == 0 && (second_grant > 0 || !is_id_unused) -> take_step(release); is_release_of_last_use = second_grant > 0
  :: second_response > 0 && release > 0 -> break
  od;

  select(log_end : 0 .. 5);
  select(file_start : 1 .. 6);
  log_end <= step_count && file_start <= log_end + 1 && is_listed(release);
  if :: is_inherited(deletion) -> is_compacted = true :: skip fi;

  d_step {
    assign_release();
    /* A release of the first use that is applied to the second frees a sold unit. */
    is_exact = is_ambiguous || is_saved || is_selected == is_release_of_last_use; assert(is_exact);
    is_unreached = !(is(reach_ambiguous_line) && is_ambiguous || is(reach_import_before_response) && is_selected && !is_saved && release < second_response);
    assert(is_unreached)
  }
}
