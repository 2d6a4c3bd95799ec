# One busy decoder stops the rebuild of its groups

**Symptom.** A node that caught up after a start from an old disk was a member of coded groups that then lost a node. Their rebuild had
not finished after 120 s, although four other decoders were idle.

**Cause.** A node repairs its own parts before it decodes for others, and answers `Overloaded` after 10 s. By then the other decoders
had emptied the queue of the batch and ended, so only the busy one was asked again.

**Fix.** Returned pieces are divided again, and a decoder that has failed a request is avoided for 60 s while there is another.
Without that memory, every batch of 256 pieces would wait for 10 s.

**Test.** `a_decoder_with_a_repair_backlog_of_its_own_does_not_stop_a_rebuild`.
