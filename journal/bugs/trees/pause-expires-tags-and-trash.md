# A pause of the nodes expired directory tags and the trash

**Found by.** An independent test of directory tags and the trash.

**Symptom.** After all nodes had been stopped for longer than a TTL, the directory tag was gone and the trash was empty, although no client could have renewed or restored anything.

**Cause.** A paused root leader keeps its term, and added the whole pause to both clocks.

**Fix.** The root leader uses the `ServiceClock` of the log groups, which moved to `piecelog-service`. It counts at most 250 ms between two readings, and stops while a tag command is not applied. The trash, replaced tags and the timeouts of collective tags read that one clock.

**Cost.** The root leader wakes every 100 ms, and logs up to four further commands per second while tag commands are in flight.

**Test.** `a_pause_of_all_nodes_expires_neither_directory_tags_nor_the_trash`.
