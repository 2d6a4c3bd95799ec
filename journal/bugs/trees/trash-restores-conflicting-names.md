# The restoration of recorded names followed links, took over directories and omitted entries

**Found by.** An independent test of job restarts and the trash.

**Symptoms.**
1. An admin's `trash restore` of a user's directory created that user's entries outside it, through a restored symbolic link.
2. A user's restoration created the directories of another user under the wrong owner, which blocked that user's own restoration.
3. An older directory returned in place of the symbolic link that had replaced it.
4. After the restoration of one directory, another one returned without its hard link of the same file.

**Causes.** Each path was selected alone, although the records of one tree can come from different times, and each target was resolved through links. A UID token creates entries only for its user. A hard link was listed only while the trash had its file.

**Fix.** The newer item decides between a non-directory and the items below its path. Only the parents of the given path, and an explicit target, are resolved through links; the root group refuses every other link when it applies a change. The listing returns the token's UID, and the client reports a foreign link or directory as denied. A restoration marks the recorded names of its file, which then stay listed until they expire. Hiding foreign names in the listing would not do: a restoration of a team's files, which returns their directories with the right owners, would report a denial.

**Cost.** One lookup for each parent of the target, and one for each foreign name.

**Tests.** `a_restoration_follows_no_symbolic_link_below_its_path`, `a_restoration_creates_no_directory_or_link_of_another_user`, `a_newer_file_displaces_an_older_file_at_its_parent_path` and `each_hard_link_returns_with_the_restoration_of_its_directory`.
