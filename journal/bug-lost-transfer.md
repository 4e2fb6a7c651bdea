# A lost history that had only changed rows was not noticed

**Found by** a model that analysed the known losses, on real processes.

**How it showed.** A site moved to new machines, gave 8,000 of 9,000 units to another site, and returned to its old machines during a cut.
After the heal it kept selling: 12,003 units were acknowledged.

**Cause.** Only the record log tells two histories apart, and a transfer writes no record. The witnesses' commit point had a record log that was a prefix
of the fork's, so it counted as covered once the fork had sold anything. A pool's creation and deletion, a pin and a count report also write only rows.

**Fix.** `Leadership.Propose` ends every batch that changes a row with a record of the batch's hash. The record log's chained checksum then covers all state.

| Option | Verdict |
| --- | --- |
| A record in `Link.Debit`, as the analysis proposed | Each other change to the rows, and each future one, would need its own |
| A digest only in a batch without records | Two histories could write the same records beside different transfers |
| A digest in every batch that changes a row (chosen) | One rule, below the ledger |

**Cost.** 13 bytes of record log per such batch, for ever. A fork that has only moved rights now conflicts with the latest disks too, as it should.
Throughput was not measured. `TestCorruptRecordStopsTheNode` flipped a fixed offset, which now was in a digest that nothing reads; it now finds a real record.

**Tests.** `TestForkHaltsIfTheLostHistoryOnlyChangedRows` fails under the failpoint `rows_without_digest`. On real processes, 8,000 units are acknowledged, and the site gets `503`.
