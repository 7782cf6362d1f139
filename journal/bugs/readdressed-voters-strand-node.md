# After the voters got new addresses, a restarted node never joined

**Found by** a model tester of the operator's tools. The node kept its old `controller.voters`, had saved the new addresses, and stayed down.

**Cause.** `NodeSpec.of` merged both lists by node id, and the configured address won.

**Fix.** The node sends heartbeats to both. Preferring the saved address would strand a node whose settings are the newer of the two.

**Test.** `MembershipTest.joinsThroughSavedAddressesThatTheSettingsLack`. **Cost.** None.
