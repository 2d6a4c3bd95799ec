# Methods, version checks and lines

| | 97b0e16 | 9a125b31 |
|---|---|---|
| Methods | 119 | 133 |
| Version checks | 114 | 80 |
| Lines of Rust in `src/`, with unit tests and test tools | 96,681 in 703 files | 145,504 in 1,007 files |
| of them in `server` | 18,189 | 4,003 |

The methods that only old programs sent are gone. Links, the name cache, write-back, directory tags, the trash, quotas, the audit log and sites added more.
Of the 80 checks, 74 are in `history`, `namespace`, `controller`, `root-service` and the map, nearly all to replay stored logs under the rules of their feature level.
The other six raise that level, refuse an outdated node, or open an old directory.

```sh
git grep -E '^\s*[0-9]+, (Reader|Writer|Admin|Node): |const METHOD: u16 = [0-9]' COMMIT -- 'crates/*/src/*' | wc -l
git grep -E '(has|require)_(feature_level|format_version|upgraded_hosts)\(|(feature_level|format_version|get_level\(\)) (<|>|>=) |is_legacy\(\)' \
    COMMIT -- 'crates/*/src/*' ':!*tests*' | grep -vc 'fn '
git grep -c '' COMMIT -- 'crates/*/src/*.rs' 'bindings/*/src/*.rs' | awk -F: '{n += $NF} END {print n, NR}'
```

## Repeated code

A search for runs of six equal or same-shaped lines that were added since 97b0e16 gave 114 pairs. Most are parameter lists, struct literals and
the frozen types of `legacy`, which must not follow the current ones. Three were logic and were merged: the ranks of a collective tag in the Python
binding, the repetition of a request under a new lease, and the roles of the nodes in the cluster tests.
