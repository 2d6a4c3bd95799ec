# A batch overwrote or blocked other descriptors

**Found by** an independent test of the connectors, with `--batch-writes`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An earlier write replaced a later, synced one | Batches committed in the order of their closes | A write first commits the mount's other batches that it overlaps | `test_batch_does_not_overwrite_a_later_write_of_another_descriptor` |
| After a fence, locks and truncations of new processes failed | They returned the failure of any batch of the file | Only its own descriptor, and a rename, report it | `test_failed_batch_affects_only_its_descriptor` |
| `ncap2` found its own file empty, and one thread's appends through two descriptors were reordered | Only a read of the same descriptor committed a batch | A lookup commits the batches of its process, and so does an append through another descriptor | `test_process_reads_its_batched_appends_in_their_order` |
| The same through an inherited descriptor, or with `RWF_APPEND` | Batches were selected by their opener, and appends by the descriptor's flags | A batch records the processes that wrote it, and the call's flags count | `test_child_reads_its_batched_appends_to_an_inherited_descriptor` |
| A lookup waited while the commit of another process was delayed | It read the batch's processes under the mutex that a commit holds | They have a mutex of their own, and are cleared after the commit | `test_lookup_does_not_wait_for_the_batch_of_another_process` |

**Cost.** Ranks on one mount whose writes overlap, as with halos, commit more often.
