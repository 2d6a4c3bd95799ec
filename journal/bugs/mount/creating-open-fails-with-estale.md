# `open(O_CREAT)` failed with `ESTALE` while another client removed the path

**Found by** an independent test of the mount: 0.2 to 0.7% of the opens failed at about 60 removals per second.

**Cause.** The mount holds a new file only after its creation. A removal in between gave `ESTALE`, and the kernel retries only once.

**Fix.** The mount repeats the creation itself, until `--timeout`.

**Test.** `test_creating_open_succeeds_while_another_client_removes_its_path`.

**Cost.** None without such a removal.
