# A demo that was stopped during start-up left a temporary directory

**Found by** `DemoIT.cleansUpWhenItIsTerminatedDuringStartUp`, once, on a machine at a load of 150.

**Symptom.** A directory `snappy...` stayed in `java.io.tmpdir`.

**Cause.** A node extracts its native libraries there and deletes them once they are loaded. The demo killed it in between.

**Fix.** The processes of a local cluster inside `java.io.tmpdir` keep their temporary files in the cluster's directory.

**Test.** That test, which meets the interval only by chance.

**Cost.** None.
