# The mount beside GlusterFS

An otherwise idle VM with 32 AMD EPYC cores, 128 GiB and Linux 6.18 ran release builds. piecelog had six nodes and a retention of 5 s, and GlusterFS 10.3 three
replicas and its defaults, each on one disk and with two mounts. All data fit in memory. The systems alternated, each cell lists all three runs, and no run reported an error.
Steal time was below 0.1% at first. It was 0.5% to 1% from the second runs of the two middle columns, which probably lowered the second IOR figures of `--write-back`.

"Before" is 9f90a581. The other columns are the commit "Describe the shared page cache", which still had
[two changes without a measurable gain](../decisions/mount-latency.md#a-second-round) that the next commit removes. The code without them was not timed.

The scripts are not part of this repository. Without arguments, they start a cluster; for GlusterFS, they get its two mounts.

```sh
gluster volume create v replica 3 HOST:/brick1 HOST:/brick2 HOST:/brick3 force
FILE_COUNT=300 GRID_MEGABYTES=25 [MOUNT_OPTIONS=--write-back] measure_everyday.sh [MOUNT_A MOUNT_B]
[MOUNT_OPTIONS=--write-back] measure_ior_mdtest.sh [MOUNT_A MOUNT_B]
```

The targets for the last column are 1 and 0.5. **All four are missed.**

## Everyday commands

An unprivileged user wrote through one mount and read through the other. Times are in seconds.

| | GlusterFS | Default | `--write-back` | `--write-back` before | Time over GlusterFS: default; write-back |
|---|---|---|---|---|---|
| Create 300 files | 0.789, 0.858, 0.871 | 0.948, 0.766, 0.923 | 0.868, 0.805, 0.915 | 0.778, 0.692, 0.874 | 1.1; 1.0 |
| `ls -l` | 0.027, 0.036, 0.034 | 0.377, 0.320, 0.331 | 0.342, 0.312, 0.332 | 0.372, 0.327, 0.350 | 9.7; 9.8 |
| `ls -l` again | 0.022, 0.023, 0.027 | 0.383, 0.306, 0.486 | 0.489, 0.296, 0.393 | 0.348, 0.346, 0.333 | 16.7; 17.1 |
| `rm -r` of the files | 0.393, 0.416, 0.434 | 1.025, 0.917, 1.213 | 1.016, 0.868, 0.992 | 0.908, 0.802, 1.006 | 2.5; 2.4 |
| Unpack NumPy | 4.579, 5.502, 5.509 | 17.455, 15.774, 19.002 | 7.240, 6.569, 7.742 | 8.172, 6.314, 7.968 | 3.2; 1.3 |
| `import numpy` | 0.310, 0.379, 0.382 | 0.719, 0.751, 0.806 | 0.913, 0.765, 0.855 | 1.152, 0.735, 0.935 | 2.0; 2.3 |
| `import numpy` again | 0.181, 0.210, 0.320 | 0.638, 0.677, 0.771 | 0.766, 0.693, 0.810 | 0.745, 0.591, 0.687 | 3.2; 3.6 |
| `rm -r` of NumPy | 1.334, 1.756, 1.527 | 2.311, 2.476, 2.770 | 2.489, 2.440, 2.639 | 2.769, 2.395, 2.811 | 1.6; 1.6 |
| Log of 2,000 lines | 0.149, 0.129, 0.239 | 2.135, 2.429, 2.781 | 0.209, 0.157, 0.186 | 0.190, 0.171, 0.171 | 16.3; 1.2 |
| stdio, 16 MiB | 0.365, 0.511, 0.564 | 4.174, 4.764, 5.146 | 0.243, 0.254, 0.302 | 0.303, 0.276, 0.337 | 9.3; 0.5 |
| `md5sum` of it | 0.051, 0.068, 0.062 | 0.065, 0.075, 0.071 | 0.067, 0.058, 0.056 | 0.099, 0.056, 0.061 | 1.1; 0.9 |
| Fortran records, 58 MB | 0.436, 0.475, 0.517 | 1.883, 2.298, 2.788 | 0.173, 0.179, 0.196 | 0.219, 0.170, 0.194 | 4.8; 0.4 |
| Copy the grid in | 0.117, 0.123, 0.131 | 0.127, 0.141, 0.168 | 0.058, 0.060, 0.068 | 0.082, 0.061, 0.073 | 1.1; 0.5 |
| Copy the grid out | 0.052, 0.061, 0.058 | 0.046, 0.050, 0.048 | 0.037, 0.041, 0.047 | 0.084, 0.050, 0.053 | 0.8; 0.7 |
| `cdo timmean` | 0.646, 0.632, 0.688 | 1.613, 1.746, 1.939 | 0.286, 0.319, 0.361 | 0.393, 0.334, 0.377 | 2.7; 0.5 |
| `ncks`, point series | 0.027, 0.022, 0.029 | 0.034, 0.038, 0.042 | 0.035, 0.044, 0.042 | 0.042, 0.044, 0.039 | 1.4; 1.6 |
| `cdo copy` to NetCDF-4 | 0.255, 0.254, 0.229 | 0.303, 0.320, 0.344 | 0.224, 0.226, 0.254 | 0.284, 0.275, 0.259 | 1.3; 0.9 |
| `cdo copy` to classic NetCDF | 2.938, 2.908, 3.455 | 9.909, 8.972, 10.539 | 1.292, 1.132, 1.300 | 1.444, 1.194, 1.330 | 3.4; 0.4 |
| `ncks`, region | 0.814, 0.704, 0.863 | 2.491, 2.212, 2.828 | 0.345, 0.308, 0.380 | 0.435, 0.352, 0.364 | 3.1; 0.4 |
| **Geometric mean** | 0.254, 0.277, 0.305 | 0.769, 0.776, 0.891 | 0.351, 0.328, 0.370 | 0.410, 0.335, 0.373 | 2.8; 1.3 |

## IOR and mdtest

Four ranks of MPICH, without the MPI-IO layer, ran the cases of IO500, scaled down, and verified the data of the other mount. Rates are in MiB/s and files/s.

| | GlusterFS | Default | `--write-back` | `--write-back` before | Time over GlusterFS: default; write-back |
|---|---|---|---|---|---|
| ior-easy POSIX write | 412, 444, 307 | 498, 560, 467 | 1,100, 998, 831 | 950, 961, 759 | 0.8; 0.4 |
| ior-easy POSIX read | 6,819, 6,996, 6,672 | 3,289, 3,261, 3,074 | 3,051, 3,120, 2,986 | 2,777, 3,104, 2,852 | 2.1; 2.2 |
| ior-hard POSIX write | 87, 84, 76 | 48, 52, 44 | 50, 51, 46 | 41, 51, 40 | 1.8; 1.7 |
| ior-hard POSIX read | 2,547, 7,622, 3,016 | 798, 840, 715 | 842, 886, 714 | 729, 795, 710 | 3.8; 3.6 |
| ior-easy MPI-IO write | 412, 463, 308 | 549, 564, 496 | 1,051, 1,002, 887 | 746, 1,037, 780 | 0.8; 0.4 |
| ior-easy MPI-IO read | 8,545, 4,022, 6,634 | 3,262, 3,010, 2,979 | 3,020, 3,167, 3,006 | 2,701, 3,427, 2,684 | 2.2; 2.2 |
| ior-hard MPI-IO write | 86, 82, 41 | 48, 53, 44 | 50, 28, 45 | 43, 50, 39 | 1.7; 1.8 |
| ior-hard MPI-IO read | 5,613, 5,347, 5,337 | 722, 802, 682 | 817, 348, 638 | 660, 849, 705 | 7.4; 8.4 |
| ior-hard collective write | 61, 51, 56 | 33, 35, 29 | 35, 17, 30 | 24, 34, 29 | 1.7; 1.9 |
| ior-hard collective read | 2,102, 1,784, 2,029 | 398, 366, 354 | 403, 270, 305 | 291, 294, 276 | 5.5; 6.7 |
| mdtest-easy creation | 1,021, 1,012, 835 | 1,019, 1,142, 954 | 1,074, 558, 954 | 979, 1,056, 1,023 | 1.0; 1.1 |
| mdtest-easy stat | 4,022, 3,870, 3,373 | 2,726, 2,701, 2,437 | 2,592, 1,990, 2,520 | 2,255, 2,698, 2,464 | 1.4; 1.5 |
| mdtest-easy removal | 2,140, 2,095, 1,918 | 837, 784, 777 | 786, 490, 786 | 718, 832, 660 | 2.7; 2.7 |
| mdtest-hard creation | 627, 592, 527 | 441, 493, 404 | 434, 292, 417 | 384, 472, 407 | 1.3; 1.4 |
| mdtest-hard stat | 2,287, 1,996, 2,088 | 2,758, 2,837, 2,533 | 2,677, 2,155, 2,450 | 2,379, 2,760, 2,507 | 0.8; 0.9 |
| mdtest-hard read | 2,794, 2,669, 2,498 | 1,272, 1,362, 1,228 | 1,326, 838, 1,282 | 860, 931, 834 | 2.1; 2.1 |
| mdtest-hard removal | 990, 946, 762 | 423, 462, 340 | 415, 290, 415 | 405, 456, 379 | 2.2; 2.3 |
| **Geometric mean** | 1,096, 1,079, 926 | 572, 598, 522 | 627, 458, 563 | 523, 613, 520 | 1.9; 1.9 |
