# The model job of the Slurm guide did not restart from exactly its tag

**Found by.** An independent test of the guides.

**Symptom.** A failure in step 1 kept its partial output. A surviving rank that reopened its file wrote into the next run. An output file in the cycle was fenced and reverted.

**Cause.** The script had no first tag, ignored a failure of `tag ls`, and took any tag for a step. A fence applies to handles, not to processes. The output path defaulted to the working directory.

**Fix.** The script adds `step-0`, sets `pipefail`, selects only steps, and names its output file. Each run reaches the cycle through its own symbolic link, which the next run removes before the restore. A token for each run was rejected, because the job would need an admin token.

**Cost.** The job needs a second directory. A survivor whose working directory is in the cycle can still open files there.

**Test.** `examples/test_slurm_guide.py` fails each step once, with a survivor and an unrelated tag.
