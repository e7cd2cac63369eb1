# Following `doctor`'s advice on logs ended all scheduling on YARN

**Found by** a model that tested the operator's tools.

**How it showed.** Setting `framework.logs` made the file invalid. With `disks` added too, the agent served standalone Spark, and none of Tez's bytes were managed.

**Cause.** A `framework` section replaced all that `framework_conf` gave, and its name defaulted to `spark`.

**Fix.** Each key that the section leaves out comes from `framework_conf`. If the disks are listed and that directory cannot be understood, the old defaults apply.

**Cost.** A file with both keys and no `logs` now watches the framework's logs. `logs: []` turns that off.

**Test.** `DoctorTest.theFixForUnknownLogsKeepsWhatYarnsFilesSay`.
