# A trial of the manual

A model tester that had not read the source followed the manual with the archive of `6703f180`, and then ran each runbook.
The clusters had three nodes as separate processes on MinIO, and shared six cores with other work, at a load average of 100 to 250 on 32 cores. So no time here is a measurement.
Except in the installation, they had `journal.capacity=128MiB`, and most had `store.loop-count=1` and `tiering.window-age=1h`, which keeps events untiered. "Read back" is a comparison of the sorted lines with those sent.

## Install, append, consume, query

| Step | Result | Change |
| --- | --- | --- |
| Build, extract, the secured cluster on one machine, tokens, `append`, both reads, `bench fleet` | Passed | |
| `cluster status` after `Joined` | Reported no leader once. The log's first minute is that of the warm-up, with a `BUCKET_REFUSED` warning | Repeat the command; the page explains the warm-up's lines |
| The README's commands, the Java example, kcat with SASL, every command of `http.md`, groups, `--latest` | Passed. Java 25 warns about native access | The page names the flag |
| pyiceberg and DuckDB | Failed on the secured cluster. `ssl.cabundle` had no effect either | `https`, `token` and `REQUESTS_CA_BUNDLE`, which passed |
| Spark | Did not start on Java 25, and the page had no trust store | Java 17 and a trust store, which passed |
| The queries' keys and fields | Matched none of the installation's events | The pages use the same ones |
| The view of `stream sql` | Passed on the emulator's files. **Not run on `s3://`:** DuckDB refuses conda-forge's unsigned `httpfs` | The page says so, and names the directory |
| Upgrade from `a72a80b2` | 200 events, of which 100 were appended after the last flush, were read back. A group and a cut continued, and a resend stored only its 10 new events | The steps were one sentence, which omitted that the old nodes refuse the new command |

The systemd unit, the Dockerfile, the Helm chart and the installation on three hosts were not run.

## Runbooks

| Runbook | Result |
| --- | --- |
| Add and remove a node; replace one with the same id, and with a new id | Passed beside a writer. That run ended at the next row's failure, so its events were not read back |
| Give a voter a new address | **Failed as written:** with three voters, the removal is refused. With a standby it passed |
| Change the voters; rolling restart; a node that never returns | Passed; 2,561 events of a concurrent writer were read back |
| Rolling upgrade, to a build with the next feature level | Passed beside a writer; 1,105 events. An early `finalize-upgrade` was refused |
| Enable security, replace the admin token, renew a certificate, rotate the CA, disable security | Passed; writer ids and groups continued |
| Restore, secured | Passed; a resend stored exactly the 50 lost events. One `restore` right after the start failed, since a command waits 4 s for a node. The step now waits for status |
| Tier the journals from one of three directories, and restore | Passed; 200 events |
| Tier the journals to an empty bucket, and append the output with `jq` | Passed; the outcome was `unused`, and its 3 events kept their order |
| Rolled-back directories, with and without the newer ones | Passed; 250 events. The outcome `unused` with exit status 1 was unexplained. The message of `bucket_diverged` went straight to `restore`, and now follows the runbook |
| A node that has followed an old controller log | **Failed as status described it**; see below |
| Return to the real bucket, from a detected and from an identical copy; replace a fence record and a manifest; two copies | Passed; 190 events |
| Export from a cluster whose bucket is lost, or restored by another | Passed |
| Replace a lost extra bucket | The first run failed by the tester's error: it took the keys of failed writes from the logs. The step now names the log lines, and a second run passed |
| Clocks, shifted by 10 minutes with libfaketime: corrected, and confirmed | Passed |
| A revocation by a copy of the cluster | **Failed as written:** the copy also causes `bucket_diverged`, during which `token revoke` times out. It passed after the runbook for two copies |

### The remedy that halted a node

For [guard-refuses-newer-directory](bugs/guard-refuses-newer-directory.md), status said to stop the named node and delete its file `position`. That had two faults.

- A voter keeps its verdict until it restarts, so nothing changed.
- After that restart, the node joined with a journal of the other history. The controller assigned the same container and epoch again, and the node halted on
  "an owner never writes two values at one index".

Status and the runbook now say to start that node with an empty directory and to restart the voters. That passed with one voter and one copy, and `RollbackTest` follows the steps.

## Input files

Each file was written again with other line ends, spacing, spellings and paths. None was misread, and nothing needed a fix.

| File | Variants | Same result | Others |
| --- | --- | --- | --- |
| JSON lines for `append`, compared by key and event time | 30 | 24 | An empty file appends nothing. CR alone, a Markdown fence, an array, a trailing comma and a comment are refused with the line and the cause |
| The same for `bench --payload-file`, compared by the verdict | 30 | 26 | A fence, an array, a comment and an empty file are refused. A trailing comma is accepted |
| A cut | 12 | 9 | A fence, a comment and an empty file are refused |
| Settings, with `--check` | 26 | 17 | Text as a size, a quoted integer and an empty file are refused. Quotes around a text value become part of it, which the page now says |
| A token; `ca.pem` | 10; 11 | 9; 10 | An empty file is refused. Both also work with a byte order mark |

The token's first run began before the cluster accepted tokens, so its reference failed, and it was repeated.
