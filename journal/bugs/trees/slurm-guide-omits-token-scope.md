# The model job of the Slurm guide failed with a final slash in `CYCLE`, or with a token for only that path

**Found by.** An independent test of job restarts and the trash.

**Cause.** The job keeps its links in `$CYCLE.links`. With a final slash, that lay inside the cycle, and the guide did not state the token's paths.

**Fix.** The script removes the slash, and the guide names both paths. The links cannot lie in the cycle, because the restore would bring back the link of the failed run.

**Cost.** None.

**Test.** `test_model_accepts_a_final_slash_and_the_documented_token`.
