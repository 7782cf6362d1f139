# A restore without security revived the revoked `admin.token`

**Found by** a model tester of the operator's tools.

**Symptom.** A secured cluster revoked `admin.token`, was lost, and was restored without security. After security was enabled again with the same secrets, the token had every right.

**Cause.** Only a secured cluster removed the initial token, and only while its restore was pending.

**Fix.** The leader removes it before it logs the end of any restore. The runbook for enabling security has the command that creates the first admin token of a restored cluster, and the refusal of token 0 mentions restores.

**Rejected.**
- Removing it only if the bucket has a record under `revoked/`: releases before format version 4 stored none, and the runbook deletes the object `secured`, so nothing shows that a bucket never had security.
- Removing it whenever a restored cluster still has it: an upgrade would lock out a secured cluster that uses it. So a cluster that an earlier release has restored without security keeps the token until `token revoke 0`.

**Cost.** A restored cluster that never had security needs one more command to enable it.

**Test.** `RestoredTokensTest`.
