# Disabling security stored resends again and restarted groups

**Found by** a model tester. After a restart without `security.directory`, a repeated import stored its 10 events again, and a group delivered all 34 events.

**Cause.** Writer ids and groups are stored under their principal, and a client without a token has none.

**Fix.** A node that has run with security has the file `secured`, and refuses to start without security. The manual's runbook names the stored ids, under
which writers and reader groups continue exactly.

**Options.** Refusing only the affected names, as enabling security does, needs an index of writer ids by prefix, and cannot tell `truck/7` from the id `truck`
of a principal `7`. Forbidding the change would make the enabling of security irreversible.

**Second fix.** The file did not cover a restore, nor a directory of an earlier release. A secured store now creates the object `secured` with its conditional
write of an owner record, and a store without security refuses that write while the object exists. An earlier release's file `tokens` counts as the file `secured`.
The file stays, since a node serves from its journal while the bucket is unreachable. A field in the manifests would need all of them rewritten when security is disabled.

**Third fix.** A bucket that only earlier releases have used does not record the mode, so its groups started anew after a restore without security.

1. Its manifests can show that it once had security. No earlier release lets a cluster without security start a reader group `p/g`, and only a secured one stores a Kafka group as `p/kafka-group/g`. `revoked/` is a third trace.
2. They do not show that it still had. A cluster that disabled security under an earlier release keeps all three, and must restore without it.
3. Writer ids do not matter, since a restore keeps no writer entry from before format 4.

So a restore stores `secured` once if such a manifest has a principal's group, and a second object records that it has. A cluster that had disabled security is refused once, and the runbook's
deletion of `secured` is its override. An option of `restore` would have been a second way to say the same. Without a principal's group, nothing is detached.
The first version of this argument assumed that any cluster could have stored such names; a model reviewer refuted that from the code of format 3.

**Tests.** The two runbook tests of `EnablingSecurityTest`, and `DataDirectoryTest`.

**Cost.** An empty file, an object, and one request with each write of an owner record.
