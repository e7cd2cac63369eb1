# Bugs

One entry for each bug that was known at commit 9b87c53a or found afterwards: who found it, how it showed, its cause, the fix, the cost and the test.
[Known issues](../../docs/known-issues.md) lists those that are still open, and two entries have what the fixes cost, [before 0.3.0](../cost-of-the-fixes.md) and [after it](../cost-of-the-fixes-after-0.3.0.md).
Those of the proxy, its supervisor and its drains [ended with that code](../deleting-the-proxy.md).

## Replication

- [A second `replica replace` was forgotten at the next restart](second-move-forgotten.md)
- [A replaced machine came back as a second leader](replaced-machine-returns.md)
- [A machine that was given its place back voted without a new floor](replace-back-skips-floor.md)
- [A move that was long over overrode the settings again](old-move-comes-back.md)
- [A replaced machine hid its dead successor](replaced-machine-hides-dead-successor.md)
- [A directory of 32c34be led alone beside the real leader](k9-lone-replica-of-old-release.md)
- [A cluster that was upgraded with a replica down never got a name](upgraded-cluster-stays-nameless.md)
- [A cluster that was restored from backups lost transfers in silence](k10-old-majority-unnoticed.md)
- [Running agents never followed an emptied cluster](emptied-cluster-never-followed.md)
- [Two recoveries from the same copy gave out the same epochs](recover-reuses-epoch.md)
- [Fourteen restarts filled a quota of 256 MB](restarts-fill-the-quota.md)
- [A log that had healed was refused at the next start](healed-log-refused-later.md)
- [`replica recover` as root left a directory that its replica could not write](recover-as-root.md)
- [A newcomer that held no place switched the log to format 2](newcomer-switches-format-early.md)
- [After a moment without file descriptors a replica never dialled again](redial-no-descriptors.md)
- [After a moment without file descriptors an agent never dialled again](redial-no-descriptors-agent.md)
- [The steps for going to five replicas left agents unable to reach two](grown-cluster-unreachable.md)
- [A woken follower said ready while it was 12 s behind](woken-follower-says-ready.md)
- [A link that had lost large packets delayed a later failover](stuck-link-delays-failover.md)
- [A disk that had been full stopped its replica long after it was cleared](cleared-disk-kills-replicas-later.md)
- [`replica list` gave wrong numbers, and no reason for silence](replica-list-misleads.md)

## The leader and the topology

- [A leader that was cut off from its agents kept office, and cancelled every live transfer](leader-cut-off-from-agents.md)
- [A leader with a stuck planner kept office, and cancelled every live transfer](stuck-leader-keeps-office.md)
- [A replica whose history hung won an election, and then acknowledged nothing](leader-that-cannot-append.md)
- [A full pipe under the log stopped a leader's shard](blocked-log-stalls-leader.md)
- [A stuck planner's plan was followed for 1.1 s](k14-stuck-plan-is-followed.md)
- [One host with a million live transfers lost its lease over and over](one-host-replay-loop.md)
- [Old shuffles stalled a new leader's planner](old-shuffles-stall-planner.md)
- [A host in rack 4095 stalled the leader, and a second one killed it](high-rack-number.md)
- [The ledger passed transfers_max](ledger-overshoots-transfers-max.md)
- [Transfers that had ended stayed in a recovered ledger for good](ended-transfers-never-reconcile.md)
- [Ended transfers stayed live after replica recover](recover-leaves-ended-transfers.md)
- [The transfers of a host that had left the topology were never cancelled](removed-host-never-cancelled.md)
- [Updating a topology from the rack table renumbered racks](topology-update-renumbers-racks.md)
- [Updating a topology retired a live host for a retired line of its name](topology-update-retires-live-host.md)
- [Updating a topology took a new host for the dead one whose address it had](topology-update-keeps-dead-host.md)
- [A topology that running nodes ignored was taken at their next start](renumbering-taken-at-restart.md)
- [One bad escape in the topology ended its watcher](topology-escape-kills-watcher.md)
- [An unreadable topology was not read again after chmod](topology-not-read-after-chmod.md)
- [Relays did not follow the topology](relays-ignore-topology.md)
- [A relay led an agent to a controller that had been replaced](relay-leads-to-replaced-controller.md)
- [Topologies that came to differ went unnoticed](topology-differs-live.md)
- [A topology with another address or retirement passed for the same](topology-address-differs-unseen.md)

## Hadoop and YARN

- [A job succeeded with half of its rows](cut-download-passes-for-whole.md)
- [A request reached the wrong server](request-reaches-wrong-server.md)
- [The proxy's error text was read as a file](hadoop-proxy-down-as-data.md)
- [Every second upload failed](every-second-upload-fails.md)
- [A WebHDFS write failed at a dead DataNode](webhdfs-write-dead-datanode.md)
- [The proxy refused ordinary requests](proxy-refuses-plain-requests.md)
- [A dead supervisor failed its host's jobs](supervisor-down-fails-job.md)
- [Reducers hung on a dead supervisor's port, and the health script passed](dead-supervisor-looks-healthy.md)
- [Fetches from a paused host's agent hung for three minutes](paused-agent-never-bypassed.md)
- [The documented health check made every NodeManager unhealthy](health-script-drains-cluster.md)
- [Removing Foreflow made every NodeManager unhealthy](removal-fails-yarn-nodes.md)
- [A drain cut the tail of a whole reply](drain-cuts-kept-reply.md)
- [An agent's death cut the tail of a whole reply](restart-cuts-kept-reply.md)
- [A supervisor's restart cut its host's reducers' replies](supervisor-restart-cuts-reply.md)
- [A long reply failed after three restarts of an agent](resumed-reply-gives-up.md)
- [An agent's restart cut an encrypted shuffle's replies](restart-cuts-encrypted-reply.md)
- [An encrypted shuffle missed a dead NodeManager](encrypted-dead-nodemanager.md)
- [A fetch went to the host that had taken over an address](fetch-goes-to-another-host.md)
- [Fetches from a host's second ShuffleHandler got 401](second-shuffle-port-refused.md)
- [A proxy that was added to a running host was never served](proxy-added-by-drain.md)
- [Stopped reducers kept another job from idle disks](stopped-reducers-block-hadoop.md)
- [Requests for several maps passed a set limit](several-maps-pass-the-gate.md)
- [Jobs' first requests passed a set limit](first-requests-pass-the-gate.md)
- [A slow first reply opened the gate](slow-first-reply-opens-the-gate.md)
- [A request on a kept connection passed the gate after 5 s](kept-connection-passes-the-gate.md)
- [Directories written one to a line were taken for one](local-dirs-one-a-line.md)
- [A site file with a DOCTYPE was refused](site-file-with-doctype.md)
- [The proxy lent the NodeManager's rights to any local user](k16-proxy-serves-any-user.md)

## Spark's data path and the disk scheduler

- [One kill of an agent aborted a Spark job with default settings](k1-one-kill-aborts-a-job.md)
- [A drain that reached its limit aborted a Spark job](drain-limit-aborts-a-job.md)
- [A block of 100 bytes killed the agent](small-block-kills-agent.md)
- [An empty block hung the agent](empty-block-hangs-agent.md)
- [Wide fetches hung the agent](wide-fetch-hangs-agent.md)
- [Many streams on one connection hung the agent](many-streams-hang-agent.md)
- [A moment of full memory failed a shuffle's fetches for good](full-memory-poisons-shuffle.md)
- [Push-based shuffle deadlocked a connection](push-deadlocks-connection.md)
- [One client's abort reset another's new connection](abort-resets-new-connection.md)
- [Slow readers kept other jobs from an idle disk](slow-readers-hold-idle-disk.md)
- [Small blocks starved long ones](small-blocks-starve-long-ones.md)
- [Long blocks locked the gate](long-blocks-lock-the-gate.md)
- [An overdue fetch held its whole connection](overdue-fetch-holds-connection.md)
- [A hung disk locked a healthy one](hung-disk-locks-a-healthy-one.md)
- [A request for a deleted shuffle closed a busy connection](k7-deleted-shuffle-closes-busy-connection.md)
- [A lost reset left reducers waiting for two minutes](lost-reset-stalls-reducers.md)
- [With Spark's TLS, fetches failed for good while the service restarted](spark-tls-not-retried.md)
- [The agent connected to itself on a dead service's port](agent-self-connect.md)
- [A short message of an unknown protocol was never passed on](short-unknown-message-waits.md)
- [The agent passed its memory limit](memory-limit-passed.md)
- [A host that vanished in mid-fetch kept its sockets in the agent](vanished-host-keeps-socket.md)
- [One application took all of a host's watched directories](k15-one-job-takes-all-watches.md)
- [Links to the same files filled the agent's heap](k15-links-escape-the-quota.md)
- [An observing agent dropped pages](observe-drops-pages.md)
- [The agent read the spills of jobs that did not use it](spills-of-other-jobs-are-read.md)
- [A tenant with one big job got 95% of the bytes](tenant-with-one-big-job.md)

## The supervisor, disks, drain and upgrades

- [A spill on a hung disk stopped the whole agent, and the supervisor with it](spill-on-hung-disk-stops-agent.md)
- [A dead agent was not replaced while a disk hung](hung-disk-blocks-replacement.md)
- [A drain gave up a working agent for a successor that could not start](drain-into-nothing.md)
- [A drain carried a wrong server port to every host, and exited with 0](drain-rolls-out-dead-server-port.md)
- [An update of Java made the next drain end the agent and the supervisor](cannot-spawn-kills-agent.md)
- [A drain back to 32c34be left the port dead](going-back-kills-port.md)
- [A paused standby was given the port for a minute](paused-standby-takes-over.md)
- [A typo ended a restarted supervisor, though the last settings that worked were at hand](typo-stops-restarted-supervisor.md)
- [A new supervisor did not find a paused agent](paused-agent-escapes-new-supervisor.md)
- [Replacing a hung orphan closed the port](hung-orphan-closes-the-port.md)
- [The upgrade from 32c34be refused clients for a second](k4-upgrade-closes-the-port.md)
- [A drain said "restarted" and left the old release running](upgrade-through-path-link.md)
- [From afar, a drain that cut fetches said nothing of it](drain-misses-cut-from-afar.md)
- [Commands acted on whichever agent answered](command-reaches-wrong-agent.md)
- [A change of mode waited for the one before it to be saved](mode-waits-for-hung-state-disk.md)
- [A forwarder that had lacked its key could never be drained](forwarder-cannot-be-drained.md)
- [An address that came late left the old settings in force for good](late-address-old-settings.md)
- [The last settings that worked held the topology of the last start](last-settings-hold-stale-topology.md)
- [`export $(cat FILE)` in spark-env.sh was ignored](env-exported-by-command.md)
- [A service that froze between fetches stayed healthy](health-misses-frozen-service.md)
- [A forwarder said healthy with a dead service behind it](forwarder-hides-dead-service.md)
- [`status` took no answer for no problem](status-takes-silence-for-no-problem.md)
- [`doctor` passed a host whose `/health` failed](doctor-passes-frozen-service.md)
- [`doctor` passed a host that no reducer could reach](doctor-passes-other-addresses.md)
- [A hung block device was named by neither the log nor `doctor`](hung-device-is-never-named.md)

## Deleted data, certificates and access

- [`demo --out .` deleted the user's own `logs`](demo-out-deletes-logs.md)
- [`--forget app-*` dropped the history of every job](forget-prefix-drops-all.md)
- [A job rule for `app-*` covered every job](rule-prefix-takes-all.md)
- [One wrong reading of a clock dropped all history, and ended learning](wrong-clock-ends-learning.md)
- [The oldest stored night lost its jobs one by one](oldest-night-cut-short.md)
- [A shut-out missed the certificate that a host really had](shut-out-misses-deployed-certificate.md)
- [Of two shut-outs at once, one was lost](two-shut-outs-lose-one.md)
- [Half a copy of the authority's file let a shut-out host back in](half-copied-authority-readmits.md)
- [A node whose own certificate had expired ignored new shut-outs](shut-out-ignored-after-expiry.md)
- [An expired certificate got in by resuming a TLS session](expired-certificate-resumes.md)
- [The admin token went to whoever held the status port](token-given-to-port-holder.md)
- [Another user could keep an agent from serving by taking its socket's name](other-user-takes-agents-names.md)
- [After an interrupted change of authority, `certs` signed certificates that nobody accepted](interrupted-new-authority.md)
- [A node gave up its good certificate for another node's](node-adopts-anothers-pair.md)
- [Anyone could hold a relay's trunk open](k16-trunk-needs-no-certificate.md)

## Steering and the fabric

- [The planner chased its own transfer from spine to spine](own-transfer-chased.md)
- [Weights swung when a switch refreshed its ports in turn](ports-refresh-in-turn.md)
- [A busy connection moved twice within milliseconds](two-moves-at-once.md)
- [Requests hid the stall of a marked connection](request-hides-stall.md)
- [A paused agent's packets kept their marks](k14-paused-agent-keeps-marks.md)
- [A running agent ignored a change of `marks`](marks-cannot-be-turned-off.md)
- [Marked packets for an added host looped](added-host-loops.md)
- [The script of rules stopped at a port that was down](rules-stop-at-down-port.md)
- [A port that was set down lost its route for good](port-flap-loses-rule.md)
- [A cut upload looked whole to its server](cut-upload-ends-cleanly.md)
- [`doctor` passed a mark that had no rule](doctor-passes-missing-rule.md)
- [A reporter whose reading hung stayed healthy](hung-read-stays-healthy.md)
- [A retired rack was shown as dead for good](retired-rack-stays-dead.md)

## Forecasts, reports and the checker

- [A simulated night ended at 0.90 of its bound](foreflow-beats-the-bound.md)
- [The simulator held fetches for longer than an agent can](simulator-has-no-last-limit.md)
- [`simulate` printed a constant as a finding](simulate-states-a-fixed-fallback.md)
- [`check` passed a history that lacked a whole agent](check-passes-without-an-agent.md)
- [`check` excused a failed job by a fault that was over an hour before it began](check-excuses-any-failure.md)
- [A stalled machine made a sound run report broken promises](pause-looks-like-broken-promise.md)
- [`verdict` took disks of 40 MB/s for 274 MB/s](verdict-counts-untimed-bytes.md)
- [A run by hand hid the night's real run](afternoon-rerun-hides-the-job.md)
- [A wait for the clock widened the forecast](forecast-scales-the-wait.md)
- [Starts and deadlines were an hour off when the clocks changed](summer-time-night.md)
- [A deadline at noon fell before its job began](deadline-at-noon-is-past.md)
- [A deadline was whole periods late](deadline-with-short-period.md)
- [A job ran for as long as its source was down](dead-source-job-runs-for-ever.md)
- [A saved file revived a killed job](saved-runs-revive-a-job.md)
- [A long-lived application lost its rule](long-lived-app-loses-rule.md)
- [`explain` lost a drained agent's figures at a failover](explain-shrinks-at-failover.md)
- [`explain` called a half-read shuffle finished](explain-finished-too-soon.md)
- [`explain` put fetches in pass-through down to local reads](explain-hides-pass-through.md)
- [`import --largest` started applications hours too early](import-largest-starts-at-zero.md)
- [`import` took a log without its last piece for whole](import-last-piece-missing.md)
- [`import` refused applications named `etl`, `etl` and `etl #2`](import-names-collide.md)
- [The table gave a failed run a makespan](failed-run-shows-a-time.md)
- [A run that broke off left the last run's report beside its own logs](broken-run-keeps-old-report.md)
- [A night of no time printed `NaNx`](table-shows-nan.md)
- [The documented metric `foreflow_agent_info` was not served](version-metric-misnamed.md)
- [The live page did not warn of mixed releases](mixed-releases-look-alike.md)

## Admitted earlier, with no script to show them

- [An agent was not always back within 2 s](k5-not-back-within-two-seconds.md)
- [Holds could reach the frameworks' timeouts (K6)](k6-holds-near-timeouts.md)
- [A disk stood idle with fetches waiting (K8)](k8-idle-disk-with-waiters.md)
- [With 11.6 million live transfers, a failover takes over a second](k11-large-failover-takes-seconds.md)
- [Leases lapse by thousands with no fault](k12-leases-lapse-with-no-fault.md)
- [Across machines, a storm can take twice the 50 ms that it should](k13-storms-across-machines.md)
- [K19: forecasts were over 10% off, a bystander was learnt as a predecessor, and a test was loosened](k19-forecasts-miss.md)
- [A connection failed once under systemd, and a Spark test once](k20-seen-once.md)
- [On a busy machine, the tasks of a split partition were taken for later partitions' tasks](k22-split-partition-mispredicted.md)
- [No test ran Hadoop with its default retries](k23-default-retries.md)
- [A second attempt that registered in pass-through stayed unmanaged](k24-second-attempt-stays-unmanaged.md)

## Found while the others were being fixed

- [A directory of an abandoned history kept another ledger, and said that it was ready](abandoned-directory-says-ready.md)
- [An added service hid a mistyped server](added-service-hides-wrong-server.md)
- [A forwarder's settings were saved as the last that worked](adopted-forwarders-file-saved-as-working.md)
- [A supervisor did not learn an adopted agent's settings](adoption-without-state-forgets-last-settings.md)
- [An agent that restarted with an older `authority.pem` still let a shut-out node in](agent-forgets-shut-out.md)
- [An agent stays with a controller's old machine after its name has moved](agent-keeps-old-machine-of-moved-name.md)
- [An agent with a JMX or debugger port could not be drained](agent-with-jmx-cannot-be-drained.md)
- [Under a strict umask, only root could run the unpacked archive](archive-dirs-take-umask.md)
- [A client that had waited 67 s at the barrier missed the service's return](barrier-outlasts-outage-aborts-job.md)
- [One block was loaded over and over](block-loaded-for-ever.md)
- [A handshake that the client broke off was logged as a fault of the cipher](broken-off-handshake-blames-cipher.md)
- [A connection's fetches from a busy disk kept its fetch from an idle one waiting](busy-disk-starves-idle-one.md)
- [A busy ShuffleHandler failed a reply that was being resumed](busy-handler-fails-resumed-reply.md)
- [A busy leader answered an error in place of its runs](busy-leader-saves-no-runs.md)
- [An agent tried only once to follow its service](called-off-move-never-retried.md)
- [Adding a host undid a shut-out](certs-again-undoes-shut-out.md)
- [`check` passed a run that lacked one policy's history, and refused a link](check-misses-a-policy.md)
- [`check` passed a run that was cut off, on an earlier run's history](check-passes-earlier-run.md)
- [`check` passed a history whose end was zeros](check-passes-zeroed-history.md)
- [A spare record that was removed was not written again while `state` was unreadable](cleaned-spare-not-written-again.md)
- [`status | head` printed a write error](closed-pipe-prints-write-error.md)
- [Without TLS, commands fail once the file names a new `state`](drain-cannot-move-state.md)
- [`explain` did not name a host that was cut off late in a shuffle](explain-silent-about-late-cut-off-host.md)
- [A full non-blocking pipe cut a command's output in silence](full-pipe-cuts-output-in-silence.md)
- [A closed socket kept its mark](closed-socket-keeps-mark.md)
- [After a cut of 35 s, a reducer waited for Spark's two minutes](cut-stalls-reducer.md)
- [A damaged, unreadable or older record of shut-outs cost more than it had to](damaged-record-never-replaced.md)
- [A backup of the runs was read only under the name `runs.txt`](dated-backup-of-runs-not-read.md)
- [A dead path that no reporter named stalled its connections again and again](dead-path-stalls-again-and-again.md)
- [A dead reporter kept another spine's repaired link weak](dead-reporter-keeps-link-weak.md)
- [A fetch to disk of a deleted shuffle failed other tasks' fetches](deleted-download-fails-live-fetch.md)
- [`doctor` blamed the certificates for a paused controller](doctor-blames-certificates-for-paused-controller.md)
- [`doctor` failed a healthy agent of 32c34be](doctor-fails-healthy-old-agent.md)
- [`doctor` passed the reducers' options under the maps' key](doctor-passes-options-under-wrong-key.md)
- [`doctor` passed an agent that did not know a new disk](doctor-passes-other-disks.md)
- [`doctor` passed retries that take no time](doctor-passes-retries-of-no-time.md)
- [`doctor` passed a worker whose service would take the agent's port](doctor-passes-worker-on-agents-port.md)
- [`doctor` passed a leaf that lacked 12 of its 20 rules](doctor-skips-class-marks.md)
- [A drain gave up an agent for one that nobody could reach](drain-accepts-unreachable-successor.md)
- [A drain crashed on a descriptor that had been reused](drain-crashes-on-reused-descriptor.md)
- [A drain ended an agent that nothing would replace](drain-ends-lone-agent.md)
- [A mended file was judged against a forwarder's wrong `server`](drain-judged-against-forwarders-slip.md)
- [An agent left while its supervisor was paused](drain-leaves-for-paused-supervisor.md)
- [A wrong listening address closed the working port for 2 s](drain-new-listen-refuses.md)
- [Draining a forwarder cut every kept connection](drain-of-forwarder-cuts-kept-calls.md)
- [A drain carried a wrong `controllers` to every host](drain-rolls-out-lost-leader.md)
- [A drain failed once `controllers` had been removed from the settings](drain-refuses-no-controllers.md)
- [`drain` skipped a healthy host on a busy machine](drain-skips-a-slow-host.md)
- [A drain did not look again at its last host](drain-skips-last-hosts-gap.md)
- [A drain took a service that listened nowhere](drain-takes-deleted-listen.md)
- [A drain took a successor whose certificate was of a dropped authority](drain-takes-dropped-certificate.md)
- [A drain took a `listen` that only its own host could reach](drain-takes-loopback-listen.md)
- [A drain took a mistyped disk](drain-takes-mistyped-disk.md)
- [A drain led Spark's port to Hadoop's server](drain-takes-mixed-up-listens.md)
- [A drain took settings without any service](drain-takes-no-services.md)
- [A drain took a successor whose status port could not open](drain-takes-unusable-status.md)
- [A front that a drain had added or moved closed with the supervisor](drained-front-closes-at-restart.md)
- [One night at an odd hour let a later run by hand hide the job](earlier-afternoon-run-hides-the-job.md)
- [A node that commit 9b87c53a had shut out was signed again once its pair was deleted](earlier-shut-out-signed-again.md)
- [`import` passed over an empty piece of a rolled log](import-silent-about-empty-piece.md)
- [A failing job source showed in no metric or page](job-source-fails-unseen.md)
- [A `state` that was mended under a running agent never got its mode](mended-state-never-gets-mode.md)
- [An emptied replica waited for ever for a peer that it took for superseded](nameless-replica-keeps-claim-to-itself.md)
- [A host that an earlier release had let back in was refused after the next upgrade](old-renewal-refused-after-upgrade.md)
- [Applications that had ended filled the agent's heap](ended-apps-fill-heap.md)
- [An expired certificate kept old settings through a supervisor's restart](expired-certificate-blocks-supervisors-restart.md)
- [An expired certificate kept an agent on a dead server](expired-certificate-keeps-dead-server.md)
- [`explain` did not say that it lacked what an agent of 9b87c53a served](explain-omits-older-release.md)
- [`explain` did not say that it lacked what a killed agent had just served](explain-silent-after-busy-agent-killed.md)
- [`explain` named no host if one was cut off before it had told of a shuffle](explain-silent-about-cut-off-host.md)
- [After a drain, `explain` listed one disk twice and blamed another](explain-ranks-each-agent-run-apart.md)
- [`explain` printed a stack trace against a leader of 32c34be](explain-throws-at-old-leader.md)
- [A leader's fast clock failed every job](fast-clock-fails-every-job.md)
- [A follower's refusal of the token hid the leader's answer](follower-hides-leaders-answer.md)
- [A `--forget` that was asked again dropped another job's runs](forget-asked-again-drops-other-job.md)
- [`jobs --forget` said that it had failed, and then took effect](forget-fails-on-deposed-leader.md)
- [`--forget 'load #'` also dropped the runs of `load 1` and `load 2`](forget-masked-name-drops-others.md)
- [Forgetting a run that was dated ahead kept later runs out](forget-run-dated-ahead.md)
- [Going back a release widened an order to forget](forget-then-go-back-drops-all.md)
- [No alert fired for a host that only forwards](forwarder-raises-no-alert.md)
- [A fresh authority could not let in a name that the one before had shut out](fresh-authority-keeps-old-shut-out.md)
- [A `front` was accepted before `listen: 0`](front-before-port-zero.md)
- [The proxy's front took a shuffle port](front-on-a-shuffle-port.md)
- [On a full disk, the documented update replaced the topology with a cut one](full-disk-cuts-topology.md)
- [No documented steps led back to 32c34be](going-back-by-restart-kills-port.md)
- [A guess at an executor's directories held a live block](guessed-layout-holds-live-block.md)
- [After an agent's restart, a connection's end held a live block](live-fetch-set-aside-after-restart.md)
- [The text of a failure counted as a block that was sent](chunk-failure-counts-as-sent.md)
- [A fetch whose client closed its sending side was reset](half-closed-fetch-reset.md)
- [Holds reached their deadline in a simulated night with no fault](holds-expire-with-no-fault.md)
- [Readers that paused let others past a set limit](paused-readers-pass-a-set-limit.md)
- [A repeated `--forget` missed the runs that an upgraded replica had kept](repeated-forget-misses-upgraded-replica.md)
- [After a restore, a `--forget` that was asked again dropped another job's runs](restore-drops-orders-to-forget.md)
- [Runs of read-ahead held fetches until their deadline](runs-hold-fetches-past-deadline.md)
- [A hung configuration directory kept a ready standby from serving](hung-conf-blocks-replacement.md)
- [A hung disk of `history` left a host forwarding](hung-history-leaves-forwarder.md)
- [Taking over a hung orphan cut its same-host calls](hung-orphan-cuts-kept-call.md)
- [A hung disk of `state` delayed a standby by 5 s](hung-state-delays-standby.md)
- [A replica that took no part made slow disks look quick](idle-disk-counts-as-quick.md)
- [`import` took a SWIM trace's row of totals for a job](import-takes-total-for-a-job.md)
- [After an interrupted renewal, a host could not be shut out](interrupted-renewal-blocks-shut-out.md)
- [A trial successor was killed after it had begun to serve](jmx-trial-serves-and-is-killed.md)
- [A warning of the JVM's became the first line of a topology](jvm-warning-in-printed-file.md)
- [Fetches from an agent's own host crawled when `socket_buffer` was set](kept-connection-drops-packets.md)
- [In `observe`, an agent's kill and a cancelled job aborted another job](kill-then-cancel-fails-other-job.md)
- [An agent noted a lapse after more than 200 ms](lapse-noted-late.md)
- [On a leader that was short of cores, one stall ended leases again and again](lapses-feed-on-replays.md)
- [A few large transfers keep moving](large-transfers-keep-moving.md)
- [The front hung after a supervisor had adopted an agent late](late-adoption-hangs-front.md)
- [A comment saved as Latin-1 ended a restarted supervisor](latin1-comment-stops-supervisor.md)
- [A proxy's port that had become the front closed with the supervisor](listen-becomes-front.md)
- [A long outage of the shuffle service aborted a job with authentication](long-service-outage-aborts-authenticated-job.md)
- [A lookup that a deletion overtook made the agent forget the deletion](lookup-undoes-deletion.md)
- [`certs` founded a new authority beside the certificates of a lost one](lost-authority-founded-again.md)
- [A record of shut-outs beside the key was lost with a stale copy of its folder](lost-record-never-rewritten.md)
- [A lost reset could leave a Hadoop fetch waiting](lost-reset-under-hadoop.md)
- [A paused agent with many connections kept its marks for too long](many-connections-keep-paused-marks.md)
- [A host served no more clients than one address has ports](many-connections-refused.md)
- [Near 100,000 stored runs, the planner waited for each listing of jobs](many-runs-hold-up-planner.md)
- [A node that missed a change of authority trusted the dropped one again](missed-change-trusts-dropped-authority.md)
- [A node that missed the renewal went on trusting a dropped authority](missed-renewal-never-notes-drop.md)
- [A restart with a stale `authority.pem` trusted an authority whose drop the node had missed](missed-second-change-trusts-dropped.md)
- [Mixed-up servers passed the drain](mixed-up-servers-pass-the-drain.md)
- [Moving `state` dropped the operator's mode](moved-state-drops-mode.md)
- [Moving `state` while the supervisor was stopped dropped the operator's mode](moved-state-drops-mode-at-start.md)
- [A machine that took over a running replica's host name never joined](name-takeover-keeps-old-replica.md)
- [A job that ran on Friday and Monday was not expected on Tuesday](new-job-unexpected-after-weekend.md)
- [A simulated night ended 3 ms before its bound](night-ends-just-before-its-bound.md)
- [A reporter, or an agent without `state`, forgot a shut-out at a restart](no-directory-forgets-shut-out.md)
- [`forecast` did not say that it lacked `--certs`](no-leader-hides-missing-certs.md)
- [`null` in a settings file was read as a name](null-read-as-text.md)
- [One retry under a new number made a job unknown for five nights](numbered-retry-hides-the-job.md)
- [An agent of 9b87c53a does not hear that its drain was called off](old-agent-never-hears-called-off.md)
- [A drain of an agent of 32c34be cut a fetch, and exited with 0](old-drain-cut-exits-0.md)
- [A controller of 9b87c53a can still keep an election on slow disks from ending](old-candidate-outruns-slow-voter.md)
- [A `runs.txt` from a leader of 9b87c53a could not be restored](old-leaders-backup-cannot-be-restored.md)
- [Deleting the old release failed running reducers](old-release-deleted-fails-reducers.md)
- [A replica of 9b87c53a dropped a job's real runs after a `--forget`](old-replica-drops-runs-after-forget.md)
- [Under a supervisor of 9b87c53a, a drain still takes a successor that no command can reach](old-supervisor-takes-unreachable-successor.md)
- [One morning's rerun put the next five forecasts ten hours off](one-rerun-delays-five-forecasts.md)
- [With one slow disk among two survivors, an election does not end](one-slow-disk-election-never-ends.md)
- [Overdue fetches waited behind the kernel's queue](overdue-fetches-behind-runs.md)
- [Moving the agent to Spark's own port left that port closed](own-port-move-refused.md)
- [A guarded fetch still failed while an encrypted ShuffleHandler was paused](paused-encrypted-handler-fails-guarded-fetch.md)
- [A paused ShuffleHandler failed another user's fetch](paused-handler-fails-guarded-fetch.md)
- [A paused reader was cut off when its marked path died](paused-reader-cut-on-dead-mark.md)
- [A reader that paused lost its mark for the rest of the block](paused-reader-loses-mark.md)
- [A standby that loaded during a supervisor's pause checked nothing](paused-supervisor-blinds-standby.md)
- [After a NodeManager's pause, held fetches all went around the gate](probes-fill-listen-queue.md)
- [A node that could not write its record forgot a shut-out at a restart](read-only-folder-forgets-shut-out.md)
- [Two recoveries from a copy that was ahead of the clock gave the same term](recoveries-ahead-of-the-clock.md)
- [A refused change of settings wasted the standby](refused-change-discards-standby.md)
- [A file that was refused at a start still widened or narrowed the front](refused-file-sets-front.md)
- [An agent that had refused a new server stayed with the dead one](refused-server-never-retried.md)
- [After a disk was mounted again, the agent refused live blocks](remounted-disk-refuses-live-blocks.md)
- [A repair that followed a long job still put the forecast four hours off](repair-after-long-job-delays-forecasts.md)
- [A repair job that a rule matched still put the forecast ten hours off](repair-under-a-rule-delays-forecasts.md)
- [Long transfers did not return to a repaired link](repaired-link-stays-idle.md)
- [`replica replace` with one wrong address changed another cluster](replace-moves-another-clusters-replica.md)
- [`replica replace` changed another cluster if it was given only that cluster's survivors](replace-moves-wrong-cluster.md)
- [`replica replace` with a wrong number still changed another cluster](replace-wrong-number-moves-other-cluster.md)
- [Without TLS, `replica replace` failed on a name that only the newcomer knew](replace-fails-on-newcomers-unknown-name.md)
- [`replica replace` with an IP address overrode a host name for good](move-to-ip-pins-name.md)
- [One kill aborted a job on a host that is named by a second address](second-address-not-kept.md)
- [A failover just after a cut waited for agents to dial again](slow-redial-delays-failover.md)
- [`replica replace` on a slow disk cost the leader its office](replace-on-slow-disk-elects.md)
- [The steps for replacing a replica never brought its address to running agents](replace-steps-never-reach-agents.md)
- [Replacing two of five reported success when only one had caught up](replace-waits-for-one-newcomer.md)
- [Leads about replication that were not bugs](replication-leads-not-real.md)
- [A reporter never read its topology again](reporter-ignores-topology.md)
- [A change of `front` did not go well with a restart of the supervisor](restart-cannot-remove-front.md)
- [A new agent passed on a request for a shuffle that was deleted before it started](restart-forgets-deleted-shuffle.md)
- [A restart with another `listen` refused clients](restart-with-other-listen-refuses-clients.md)
- [A restore brought back a forgotten run that was dated ahead](restore-revives-forgotten-run-dated-ahead.md)
- [A restore brought back over 100 forgotten runs that were dated ahead](restore-revives-many-runs-dated-ahead.md)
- [Runs that were restored from a saved `runs.txt` lost their shuffles](restored-runs-lose-their-shuffles.md)
- [A controller that goes back to a snapshot of its memory can lose acknowledged transfers](reverted-machine-keeps-its-floor.md)
- [A shuffle that was written again was refused from a slow disk](rewritten-shuffle-refused-on-slow-disk.md)
- [The upgrade from 32c34be, run as root, left the port closed](root-drain-kills-old-host.md)
- [After a flap, a spine's marks left through the wrong port](route-loop-picks-wrong-port.md)
- [The manual did not say that `--forget` is final](saved-runs-cannot-undo-forget.md)
- [A `runs.txt` from a leader of 9b87c53a was unreadable if an order listed starts](saved-runs-from-old-leader-unreadable.md)
- [`scatter report` deleted folders that it had not made](scatter-report-deletes-logs.md)
- [Under a supervisor of 32c34be, only the first drain kept the ports open](second-drain-closes-old-supervisors-port.md)
- [For 11 days after a recovery, two more gave the same term](second-recover-reuses-epoch.md)
- [A drain took the old agent for the new server](server-at-old-listen-passes.md)
- [A restart of the shuffle service aborted a job with authentication](service-restart-aborts-authenticated-job.md)
- [A restart of the service made an agent take a server that it had refused](service-restart-adopts-refused-server.md)
- [A mistyped `nights.period` dropped stored runs for good](short-period-drops-runs.md)
- [Three survivors of five each founded a cluster of their own](shrink-by-recover-splits.md)
- [A silent reporter's last word stood for good](silent-reporter-keeps-link-down.md)
- [Office went round replicas whose disks were all slow](slow-disks-elect.md)
- [An election on slow disks could go on for over a minute](slow-disks-election-never-ends.md)
- [Agents left their relays because the leader was slow, and stayed away while it was](slow-leader-empties-the-relays.md)
- [A leader on a slow link kept office while its agents were mostly unguided](slow-link-keeps-office.md)
- [Agents never left a relay that was too slow for a lease](slow-relay-never-left.md)
- [A ResourceManager that was slow to list all ends yielded no job at all](slow-yarn-yields-no-names.md)
- [A running job was stored as failed, again and again, while YARN was slow](slow-yarn-fails-running-jobs.md)
- [`doctor` could miscount connections that go around the agent](socket-table-repeats-and-skips.md)
- [A node that restarted with an older `authority.pem` let a shut-out host back in](stale-authority-at-restart.md)
- [A return to an earlier `state` brought back an earlier mode](stale-last-settings-beat-note.md)
- [A restart with a stale `authority.pem` in mid-change lost the later drop](stale-restart-loses-the-drop.md)
- [A standby took a server that the agent had refused](standby-adopts-refused-server.md)
- [`status --all` with TLS called healthy hosts silent](status-all-times-out-with-tls.md)
- [A status port at the shuffle address took half of the fetches](status-on-shuffle-port-takes-fetches.md)
- [A few stopped readers kept another job waiting](stopped-readers-spoil-the-gate.md)
- [A leader whose large packets were lost kept office for good](stuck-appends-keep-office.md)
- [No agent could start once the supervisor's directory was deleted](supervisor-directory-deleted.md)
- [Two `listen`s could change places if their servers were down, or of one kind](swapped-listens-pass-while-servers-are-down.md)
- [Two `listen`s could change places if `port` and `agent_port` did too](swapped-listens-pass-with-their-keys.md)
- [A taken port wasted the standby](taken-listen-port-discards-standby.md)
- [A taken status port kept an agent on a dead server](taken-status-port-keeps-dead-server.md)
- [A test counted a page that the kernel had taken back](test-counts-a-reclaimed-page.md)
- [A test took a repeated row of the kernel's table for a second connection](test-counts-a-repeated-row.md)
- [A test's port was in use on another loopback address](test-port-in-use-on-another-address.md)
- [A test took a read that was under way for a leak](test-takes-a-long-read-for-a-leak.md)
- [A test waited for ever for a client that a pausing agent had taken](test-waits-for-a-lost-client.md)
- [After a mount point was tidied, the agent refused live blocks](tidied-mount-point-refuses-live-blocks.md)
- [The topology command wrote a host's loopback address](topology-takes-loopback-address.md)
- [With a time to live of 255, logins passed the barrier and were reset](ttl-255-enters-deaf-socket.md)
- [Replacing two of five always failed for the first](two-lost-replace-fails.md)
- [A typo still ended a supervisor whose file was JSON, indented or UTF-16](typo-in-json-settings-stops-supervisor.md)
- [A socket with no copy kept its mark after a kill](uncopied-socket-keeps-mark.md)
- [Connections with no room for a copy counted as marked, and stayed unmarked](unmarked-connections-counted-as-marked.md)
- [A rule that matched no job any more was warned of nine nights late](unmatched-rule-warned-late.md)
- [A node that could not read its record forgot a shut-out at a restart](unreadable-state-forgets-shut-out.md)
- [An unrelated service was refused as a replacement](unrelated-service-refused-as-replacement.md)
- [`mode` confirmed a change that had nowhere to be saved](unsaved-mode-confirmed.md)
- [An agent that started on a hung `state` disk refused commands for good](token-never-read-again.md)
- [A new `state` that could not be written yet dropped the operator's mode](unwritable-new-state-drops-mode.md)
- [The changelog had `doctor` look for a jar that was not installed yet](upgrade-doctor-before-jar.md)
- [The changelog lacked a step for `export $(...)` in `spark-env.sh`](upgrade-refuses-exported-env.md)
- [A new archive unpacked into the running release's directory](upgrade-unpacks-over-old-release.md)
- [`verdict` said "no answer" of an agent that had answered](verdict-says-no-answer-of-old-agent.md)
- [`verdict` took shuffles in memory for slow disks](verdict-takes-memory-for-slow-disks.md)
- [`import` said nothing of a dangling link, or of a gap in a dated log](import-silent-about-missing-logs.md)
- [`import` crashed on a zstd log if the temporary directory was `noexec`](import-crashes-with-noexec-tmp.md)
- [A supervisor that woke from a pause took its live agent's marks off](waking-supervisor-unmarks-successor.md)
- [A weak link with room never quite settles](weak-link-with-room-never-settles.md)
- [Going back from a widened front left it open, or its clients waiting](widened-front-has-two-sockets.md)
- [Reducers hung once a widened front was removed](widened-front-removed-hangs.md)
- [A supervisor missed an agent that offered its sockets late](woken-agent-is-never-adopted.md)
- [A `server` that named a web page could not be corrected](wrong-server-cannot-be-corrected.md)
- [A wrong `nights.start` or `time_zone` dropped stored runs for good](wrong-start-drops-runs.md)
- [Jobs were stored as failed after YARN's clock went back](yarn-clock-steps-back-fails-jobs.md)
- [The lab waited for, and killed the children of, whoever had a dead child's id](lab-mistakes-a-reused-process-id.md)
- [A replica that never learnt its cluster's name blocked elections](replica-without-a-name.md)

## After 0.3.0

These were known at commit f8a86fc8, or [found afterwards](../testing-after-0.3.0.md).

### The hook and tables

- [A cached table's read waited for the disk](cached-table-read-waits-for-disk.md)
- [A disk that was away refused requests that had waited](disk-away-refuses-waiting-requests.md)
- [Holds could pass limits of Hadoop's servers and clients](holds-pass-servers-and-clients-limits.md)
- [The hook copied blocks, wrote its log and turned read-ahead off on a server's time](hook-does-more-than-delay.md)
- [One hung disk froze a whole DataNode](hung-disk-freezes-datanode.md)
- [A lapse left a client only part of its timeout](lapse-spends-clients-timeout.md)
- [A dropped partition closes a shared connection](missing-partition-closes-connection.md)
- [One harmless miss disarms the retry after an outage](one-miss-disarms-outage-retry.md)
- [An outage fails cached partitions that are fetched to disk](outage-fails-partitions-fetched-to-disk.md)
- [A disk that was away for 2 s aborted a job](passing-error-taken-for-deletion.md)
- [Refused knocks flooded a server's standard error](refused-knocks-flood-the-log.md)
- [Releases passed Spark's limit on chunks](releases-pass-chunk-limit.md)
- [A scan waited for another disk's writes](scan-waits-for-another-disks-writes.md)
- [Slow readers stopped other jobs under a limit on chunks](slow-readers-throttle-all-under-chunk-limit.md)
- [A nearly cached block was held for 25 s](table-read-held-again-and-again.md)
- [A worker with no shuffle service counted as a hooked server](worker-without-service-counts-as-hooked.md)
- [`hook --attach` reported success for a server that the hook left alone](attach-claims-unknown-server.md)
- [A connection that broke during a hold blamed every map](broken-hold-blames-every-map.md)
- [A held table read failed where a plain one did not](held-read-opens-block-late.md)
- [A short table read took two operations](short-table-read-takes-two-operations.md)
- [Stopped clients cost the server processor time](stopped-clients-cost-server-time.md)
- [A failed disk failed a healthy disk's fetches](failed-disk-fails-healthy-fetches.md)
- [A held Hadoop fetch gets no sign of life while its disk stalls](held-block-gets-no-sign-of-life.md)
- [Hadoop's signs of life make the disk seek](signs-of-life-make-disk-seek.md)
- [After a refused chunk, a stream's later chunks brought the wrong blocks](refused-chunk-shifts-later-blocks.md)
- [A burst of requests made the hook's lease lapse](burst-lapses-the-hooks-lease.md)
- [A later map's bytes went in place of a lost map's](later-maps-overtake-handlers-error.md)
- [Fetches of a deleted directory failed only after 74 s](deleted-directory-holds-fetches.md)
- [Under TLS, a short outage refused a fetch that plain Spark completed](tls-answer-opened-late.md)
- [The agent dropped the only good copy of blocks that a disk had failed to write](drop-loses-unwritten-blocks.md)
- [Under TLS, a client's hang-up left files open](tls-hang-up-leaves-file-open.md)

### The disk scheduler

- [One job's bad files stopped reading ahead for the whole disk](bad-files-stop-disks-read-ahead.md)
- [A bad sector was read again and again](bad-sector-read-again-and-again.md)
- [Reads that the agent does not schedule starved behind its runs](cached-blocks-starve-behind-read-ahead.md)
- [A cached shuffle was dropped before its second read](cached-shuffle-dropped-before-second-read.md)
- [Requests waited for the agent's own bookkeeping](coalesced-reads-wait-for-the-loop.md)
- [A failed read-ahead slowed later reads](failed-read-ahead-slows-later-reads.md)
- [A priority did nothing for small blocks](job-rules-ignored-for-small-blocks.md)
- [Fetches waited while the agent opened indexes](loads-wait-behind-indexes.md)
- [Ordinary jobs took the disk from one with a priority](many-jobs-beat-priority-and-tenant.md)
- [A push-based shuffle was read twice](pushed-shuffle-read-twice.md)
- [Slow readers kept fast ones from an idle disk](slow-readers-idle-a-learnt-gate.md)
- [Wide shuffles filled the agent's heap](wide-shuffles-fill-agents-heap.md)
- [Fetches that are never held shut out those that are](async-tez-starves-held-jobs.md)
- [Keeping a new output cached read it back, and held other jobs' fetches](kept-head-holds-cached-fetches.md)
- [Fetches waited at idle disks while the agent read what was cached](many-applications-wait-at-idle-disks.md)
- [Fetches were held for over a minute at disks with little work](stopped-readers-held-past-the-minute.md)
- [On Btrfs and ZFS, reading ahead starved other readers](uncounted-disks-starve-other-readers.md)
- [A tenant with one large job got more than its share](lumps-cost-a-tenant-less.md)
- [On Btrfs, pauses for nobody made a shuffle slower than plain Spark](btrfs-pauses-lose-to-plain.md)
- [A hung disk stops other disks' fetches once the hook's lease has lapsed](hung-disk-stalls-handler-at-once.md)
- [A paused reader's request was let go to a hung disk](paused-reader-passes-hung-disk-on.md)
- [A long block waited half a minute behind a more urgent job](long-block-waits-behind-urgent-job.md)
- [Blocks behind a stopped one made a healthy disk seem hung](queued-blocks-make-disk-seem-hung.md)
- [A shuffle's second read was slower than with Foreflow off](second-read-slower-than-plain.md)
- [A backlogged disk got all of its fetches at 59 s](backlogged-disk-dumped-at-a-minute.md)
- [A backlogged disk's rate halved after a minute](backlogged-shuffle-taken-for-over.md)
- [A dead agent's queue kept a shuffle braked](dead-agent-keeps-brake-on.md)
- [A cancelled job hid a disk's backlog](killed-job-dumps-backlog.md)
- [The last seconds of a long backlog go at once](last-seconds-of-backlog-dumped.md)
- [Long blocks take the disk from a job with a higher priority](long-blocks-ignore-priority.md)
- [A self-join lost its job's rule half way](self-join-escapes-job-rules.md)
- [A simulated restart made a healthy disk seem hung](simulated-restart-misorders-blocks.md)
- [Tenants paid for deletions, and not for fetches beside running maps](tenants-pay-for-what-is-left.md)
- [Unwritten outputs push out what the agent keeps cached](unwritten-outputs-fill-the-cache.md)

### Finding and following fetches

- [A clock that was set back stopped announcements](clock-set-back-stops-announcing.md)
- [A server's death stalled the agent's loop](closed-hook-stalls-loop.md)
- [A crowded directory hid executors](crowded-directory-hides-executors.md)
- [A task whose fetch failed seemed to run for ever](failed-fetch-never-ends-task.md)
- [`/health` missed a hook directory that could not be written](health-misses-unwritable-door.md)
- [A late disk made the service a guest](late-disk-makes-service-a-guest.md)
- [Another user's litter shut the hooks' door](litter-shuts-the-hooks-door.md)
- [One job's logs filled the agent's heap](log-lines-kill-agent.md)
- [With no jar, a restarted agent forgot departed executors](no-jar-forgets-departed-executors.md)
- [A remounted disk stayed unmanaged](remounted-disk-stays-unmanaged.md)
- [Tests failed on an agent's first status under load](test-asks-a-cold-agent.md)
- [One empty partition left a Tez output unmanaged](tez-empty-partition-unmanaged.md)
- [A trial left other applications' requests held](trial-leaves-holds.md)
- [Fetches stayed unmanaged while all reports were clean](unmanaged-fetches-go-unreported.md)
- [Unmanaged fetches waited for the agent's search](unmanaged-fetches-wait-for-search.md)
- [One client's unused streams stopped another application's help](unused-streams-stop-others-help.md)
- [A deleted pod's address stayed for ten minutes](deleted-pod-keeps-its-address.md)
- [Very many executors stalled the agent](many-executors-stall-agent.md)
- [Ten large applications left none of a shared bound](ten-applications-take-all-outputs.md)
- [An agent that started in a quiet cluster learnt no pod's address](quiet-cluster-refuses-the-watch.md)

### Steering

- [A busy thread kept a dead path's mark](busy-thread-keeps-dead-mark.md)
- [With classes, a lone job got 3% of a busy link](classes-leave-lone-job-three-percent.md)
- [A killed server's sockets keep their marks](killed-server-keeps-marks.md)
- [A path's mark starved fetches, or everything else on the host](path-mark-fails-fetches.md)
- [Placement in a storm is hardly better than hashing](storm-placement-like-hashing.md)
- [The new marks missed their spines under the old rules](upgrade-halves-the-spines.md)
- [`doctor` passed a host that could not steer](doctor-passes-unsteered-host.md)
- [The rules that end marks erased a site's own DSCP](expiry-rules-erase-sites-dscp.md)
- [A renewal that was read late lengthened a hook's lease](late-reading-lengthens-lease.md)
- [A planner's long round ended no lease](long-round-keeps-leases.md)
- [Marks came and went under a lease that held](marks-flap-under-a-held-lease.md)
- [Renewing 2,000 connections' marks swamped the agent](renewing-marks-swamps-agent.md)
- [A retired host's connections stayed marked](retired-host-stays-marked.md)
- [Each short connection found a dead path for itself](short-connections-retry-dead-path.md)
- [Taking a mark off lost the site's own DSCP](unmarking-loses-sites-dscp.md)
- [Beside a weak link that is seldom full, paths settle late](seldom-full-link-settles-late.md)
- [An interface's alias stopped a reporter](alias-stops-reporter.md)
- [A paused server keeps its marks while the lease holds](paused-server-keeps-marks.md)
- [One waiting thread unmarked a whole server that had the hook of 0.3.0](old-hook-unmarks-whole-server.md)
- [A storm of one instant is levelled against what is left of the last](storm-is-levelled-against-the-last.md)

### Controllers and relays

- [A cloned machine spoke as its original, and cancelled its transfers](clone-takes-originals-place.md)
- [A distant leader that was elected again kept office](far-leader-reelected-keeps-office.md)
- [The leader of 40 hosts passes 1 GB](forty-hosts-pass-a-gigabyte.md)
- [A full ledger sends office round, and keeps a dead host's transfers](full-ledger-keeps-dead-host.md)
- [Futile handovers delay a needed one](futile-handovers-delay-real-one.md)
- [A forgotten host that is renumbered drops its transfers](renumbered-host-drops-transfers.md)
- [With a topology file, a restarted agent cannot show a loss](restarted-agent-shows-no-loss.md)
- [A restore that forgot one host restarted every other agent](restore-restarts-every-agent.md)
- [Agents take a silent relay for its own standby](returned-host-hides-standby-relay.md)
- [A restored leader called its ledger complete without a host that it had forgotten](roll-call-misses-forgotten-host.md)
- [A follower's answers hide a silent relay](silent-relay-left-late.md)
- [Slow disks send office round the replicas](slow-disks-pass-office-round.md)
- [A woken leader calls its ledger complete](woken-leader-says-complete.md)
- [`ChurnTest` failed when others wrote to its disk](churn-test-shares-a-disk.md)
- [An unfinished snapshot kept a replica over its quota](drafts-fill-the-quota.md)
- [The feed gave old news, and news out of order](feed-replays-old-news.md)
- [A late mount damaged a replica's log](late-mount-damages-replica-log.md)
- [A late planner caused a second election](late-planner-causes-election.md)
- [Logged reducers were bounded by count](lone-reducers-fill-the-heap.md)
- [An agent lost its lease as it moved to a relay](move-to-relay-ends-lease.md)
- [Overload of over 2 s fed itself](overload-feeds-itself.md)
- [Pieces of a snapshot were sent more than once](snapshot-pieces-sent-twice.md)
- [Leaders passed office to and fro during an upgrade](upgrade-passes-office-round.md)
- [Slow disks excused a leader that was too far from its agents](far-leader-excused-by-disks.md)
- [A deposed leader gave a backup](deposed-leader-gives-backup.md)
- [A differing topology kept the pause before a new connection long](differing-topology-delays-redial.md)
- [An agent's clean stop raised an old loss again](farewell-repeats-old-loss.md)
- [A relay that repeated an old frame or nonce was never left](repeating-relay-never-left.md)
- [Very many shuffles made every plan late](many-shuffles-make-planner-late.md)
- [The storm benchmark's own stalls ended leases and made its tails](storm-generator-stalls.md)
- [A deleted shuffle takes a controller past 1 GB](ended-shuffle-passes-a-gigabyte.md)
- [An agent never dialled a controller again that had died just after its move to a relay](relay-move-ends-dialling.md)

### Joining and access

- [Ten seconds of a wrong clock locked nodes out for 39 days](clock-jump-locks-nodes-out.md)
- [A token of Helm or of 0.3.0 can outlast a voiding](dated-token-outlasts-voiding.md)
- [A full disk at a host's first start kept it out for good](first-start-on-full-disk-is-final.md)
- [A host with a full disk heeded no shut-out](full-state-ignores-shut-outs.md)
- [A host that had returned to its rack could not be named](host-back-in-rack-is-unreachable.md)
- [A host that was off during another's shut-out does not rejoin after a lost log](host-off-at-shut-out-never-rejoins.md)
- [Letting a name in revived its leaked key](let-in-revives-leaked-key.md)
- [A shut-out key works for a while after the log is lost](lost-log-admits-shut-out-key.md)
- [A token that was made after a voiding was void](new-token-is-void.md)
- [A leader of 0.3.0 refuses new tokens for a day](new-token-void-under-old-leader.md)
- [An original waits for a copy that has left](original-waits-for-departed-clone.md)
- [A pod could speak for another application](pod-claims-anothers-id.md)
- [A failing rack script got a live host retired](rack-script-retires-live-host.md)
- [A host that rebooted at another address is taken for a copy](rebooted-host-taken-for-clone.md)
- [The leader's own host is taken for a copy after a reboot](rebooted-leader-host-taken-for-clone.md)
- [A host that was shut out joined again under its long name](shut-out-host-rejoins-by-long-name.md)
- [A host that was shut out stayed its rack's relay](shut-out-host-stays-relay.md)
- [After an outage, a host heard of a shut-out 23 s late](shut-out-late-after-outage.md)
- [A shut-out keeps a retired neighbour out](shut-out-locks-out-retired-neighbour.md)
- [Tokens failed during a change of authority](tokens-fail-in-authority-change.md)
- [The host beside a trial's one controller joined as 127.0.1.1](trial-host-joins-as-loopback.md)
- [A second upgrade undoes a let-in](upgrade-undoes-let-in.md)
- [A voided token still admitted a host](voided-token-still-joins.md)
- [A refused copy took the place of an original that was restarting](clone-ousts-restarting-original.md)
- [A forgotten host was renumbered, and dropped its transfers](forgotten-host-is-renumbered.md)
- [A hung disk under the leader's settings stopped all joining](hung-settings-disk-stops-roster.md)
- [A state disk that was mounted late locked its host out](late-state-disk-locks-host-out.md)
- [A leader that missed a step of the authority's change had every host locked out](leader-misses-authority-change.md)
- [A renamed host with a void token stopped for good](renamed-host-quits-for-good.md)
- [A restarted controller refused joined agents until it had read its log](restarted-controller-refuses-joined-agents.md)
- [A restore locked out a reinstalled host](restore-locks-out-reinstalled-host.md)
- [A stranger who joined just after the log was lost stayed](stranger-stays-after-lost-log.md)
- [An agent that hung while joining was never replaced](watchdog-fed-in-hung-join.md)
- [A new cluster reported a loss of the trial's ledger](bookmark-outlives-its-cluster.md)
- [A token that was saved as UTF-16 was refused](token-saved-as-utf-16.md)
- [An agent wrote back a key that the operator had deleted](agent-writes-back-shut-out-key.md)
- [A newer authority passed office to a replica that reached no host](newer-authority-passes-office-round.md)
- [A lost address or a missing rack table renumbered a host](failed-look-renumbers-host.md)
- [A token of Helm's or of 0.3.0's could outlast its voiding](helm-token-outlasts-voiding.md)
- [An agent that started before its machine had a name stayed `localhost`](host-stays-localhost.md)
- [A late mount had a good key replaced by a refused one](late-mount-destroys-good-key.md)
- [A refused agent did not log why](refused-agent-logs-no-cause.md)
- [A shut-out machine returned under its earlier name](shut-out-host-returns-by-old-name.md)
- [A voiding locked out a host that was away for repair](voiding-locks-out-repaired-host.md)
- [A reinstalled controller admitted an operator's leaked key](reinstalled-controller-admits-leaked-operator.md)
- [A replaced machine was taken for a copy](replaced-machine-taken-for-copy.md)
- [A late mount over a trial's files ended the present cluster's mode](late-mount-drops-mode.md)
- [Each host made from an old image reported a past loss again](image-repeats-went-back-alert.md)
- [A machine that 0.3.0 had shut out returned under its earlier name](old-shut-out-returns.md)
- [Shutting out a passing name ended a serving host](shutting-out-old-name-ends-host.md)
- [The mode of a trial with a topology file lasted into the next cluster](topology-trial-keeps-mode.md)
- [A host of 0.3.0 gives back no operator's shut-out](old-host-returns-no-operators-shut-out.md)
- [A large roster was not given back](large-roster-is-not-given-back.md)
- [A clone of a machine's memory cancelled its original's transfers](memory-clone-cancels-original.md)
- [A much later start announced blocks that had been read](old-handover-is-announced.md)
- [A renamed host's transfers counted twice](renamed-host-counts-twice.md)
- [A shut-out waited for a second request](shut-out-waits-for-roster.md)
- [A restart while the name server is away renumbers a host with two cards](restart-without-dns-renumbers-host.md)

### Forecasts and reports

- [`night` doubted a saving of nil](cached-night-saving-not-nil.md)
- [A gap that was steady by chance was shown as a proven dependency](chance-gap-is-proven-dependency.md)
- [A host that had left made observed nights count as managed](dead-host-makes-night-managed.md)
- [`estimate` left out stages in silence, and gave the opposite verdict](estimate-drops-failed-stage.md)
- [`estimate` counted days of work after `--until`](estimate-ignores-until.md)
- [`estimate` took killed tasks for idle ones](estimate-takes-killed-tasks-for-idle.md)
- [`explain` said that cached blocks had been read ahead](explain-claims-unread-read-ahead.md)
- [`explain` and `night` counted a job's computing as fetching](explain-counts-gap-as-fetching.md)
- [`explain` did not say that an agent had been away for a few seconds](explain-hides-short-restart.md)
- [`explain` did not find a MapReduce job by the id that YARN lists](explain-misses-application-id.md)
- [The forecast waited for a shuffle that a job did not have tonight](forecast-awaits-missing-shuffle.md)
- [The forecast took a running job's time off twice](forecast-counts-compute-twice.md)
- [The forecast dropped a failed or late last job in silence](forecast-drops-late-last-job.md)
- [A new job was never at risk, even after its deadline](forecast-ignores-new-jobs-deadline.md)
- [The forecast took a start that varies for a fixed one](forecast-ignores-varying-start.md)
- [A join was taken to wait for the job before its two sides](join-loses-its-predecessors.md)
- [A job that YARN had failed or killed could count as finished](killed-yarn-job-counts-as-finished.md)
- [A job that was moved to another queue kept its old rule](moved-job-keeps-old-queue.md)
- [`night` lost the fetching that an earlier agent had measured](night-drops-fetching-before-upgrade.md)
- [Jobs with a step's number and a counter in their names were never learnt](numbered-steps-never-learnt.md)
- [The lab's report blamed the wrong link or disk](pages-name-wrong-causes.md)
- [A further run of a job that had met its deadline was at risk](rerun-after-deadline-is-at-risk.md)
- [Runs that share an application id are added together](reused-id-merges-runs.md)
- [`night` gave a range of time saved that its own nights contradicted](saving-contradicts-the-clock.md)
- [A step's number before a month's name was taken for a day](step-before-month-never-learnt.md)
- [A shuffle's story named every host but the slow one](story-leaves-out-slow-receiver.md)
- [A trickle of fetches reverses the verdict](verdict-diluted-by-a-trickle.md)
- [Setting the leader's clock doubled a job's fetching](clock-step-doubles-fetching.md)
- [A disk's outage added its outputs to a shuffle again](disk-outage-doubles-written-bytes.md)
- [`estimate` warned of tasks from other nights](estimate-counts-strays-outside-window.md)
- [`estimate` advised a trial for a cached shuffle](estimate-takes-cold-jvms-for-seeks.md)
- [`explain` left out a retired host in silence](explain-forgets-retired-host.md)
- [`explain` left out in silence what an agent had forgotten](explain-hides-forgotten-part.md)
- [A job's first shuffle could turn the verdict](first-shuffle-decides-verdict.md)
- [`--forget` refused the last of a job's numbered steps](last-step-cannot-be-forgotten.md)
- [`night` left out a job's last seconds of fetching](night-misses-last-fetching.md)
- [A job that hung on one of its first two nights was left out of forecasts](one-hang-hides-a-new-job.md)
- [A replica that led again gave part of a shuffle as the whole](reelected-leader-hides-gap.md)
- [Many short fetches counted as far more time, and more again after a restart](restart-inflates-stored-fetching.md)
- [A rolled log with no piece was skipped in silence](rolled-log-without-pieces.md)
- [A lab run with a starved server passed as valid](starved-server-passes-as-valid.md)
- [`import` refused a SWIM trace that a spreadsheet had saved](swim-quotes-and-exponents.md)
- [A stream that had been tried the day before counted as a batch job](tried-stream-joins-the-batch.md)
- [`estimate` denied the seeks of jobs with many short-lived executors](estimate-excuses-many-executors.md)
- [Each restart of an agent added to an ended job's fetching](retold-spells-inflate-fetching.md)
- [On crowded cores, the live page called a healthy disk slow](crowded-cores-blame-a-disk.md)
- [In the lab, the live page had other names than the scenario](lab-page-misnames-hosts.md)
- [A deadline that is a duration was never at risk](forecast-omits-duration-deadline.md)
- [`night` claimed a saving on a disk that does not seek](night-claims-saving-on-flash.md)
- [A sequential shuffle hid one that seeks from `verdict`](sequential-shuffle-hides-seeks.md)
- [Many short tasks counted as fetching from end to end](short-pauses-count-as-fetching.md)
- [Another user's query was taken for a job that had failed](stranger-hides-failed-job.md)
- [On ZFS, `night` said that nothing was saved](uncounted-disks-save-nothing.md)
- [Two drivers with one id became three runs](twin-drivers-invent-a-run.md)
- [`doctor` took a DataNode's hook for the shuffle service's](doctor-blames-service-for-datanode.md)
- [`doctor` printed one warning of expiry eight times](doctor-repeats-expiry-warning.md)
- [`explain` missed the waits of tasks whose requests were queued](explain-misses-wait-to-open.md)
- [While a SQL server held a shuffle, the night was forecast to end now](forecast-follows-sql-server.md)
- [A night of cached shuffles was forecast at the rate of its disks](forecast-guesses-disk-rate.md)
- [A batch that recurs hourly had no forecast and no night](hourly-batch-is-no-batch.md)
- [A job that recurs hourly was never at risk](hourly-job-never-at-risk.md)
- [One odd night decided a job's forecast](one-odd-night-sets-forecast.md)
- [`night` stated a range of time saved that need not hold the saving](saving-stated-without-evidence.md)
- [While a KDC was paused, a running job showed as failed and no source was named](silent-kdc-names-no-source.md)
- [A job that another stood in for lost its deadline](stand-in-drops-deadline.md)
- [`night` compared a night that was not over](unfinished-night-is-compared.md)
- [A job with a weekday in its name was never learnt](weekday-in-name-never-learnt.md)
- [A job that had grown was forecast at its old length](grown-job-forecast-as-before.md)
- [An hourly job was taken for the batch on a new batch's second night](hourly-job-takes-new-batchs-night.md)
- [A job that ran every five minutes was at risk 38 times](frequent-job-misses-daily-deadline.md)
- [Weekly jobs that were named after their days became one nightly job](weekly-jobs-merge-by-weekday.md)
- [A renamed job that had become faster stayed at risk](faster-renamed-job-stays-at-risk.md)
- [A stand-in that failed met its job's deadline](failed-stand-in-meets-deadline.md)
- [A night that a failure cut short confirmed the time saved](failed-night-vouches-for-saving.md)
- [An hourly job of 55 minutes was never at risk](busy-hourly-job-never-at-risk.md)
- [A slow job source raised no alert](slow-source-never-alerts.md)
- [`bench datapath` failed when one of the agent's threads ended](datapath-bench-meets-ended-thread.md)

### Installing and operating

- [The chart's agents could not see a disk that was mounted late](chart-hides-late-disks.md)
- [The chart's readiness passed controllers that were not ready](chart-passes-unready-controllers.md)
- [Fifteen seconds of a read-only disk ended a controller for good](disk-outage-ends-controller-for-good.md)
- [`doctor` gave a joined host with an expired certificate two wrong fixes](doctor-misleads-expired-host.md)
- [`doctor` passed a host whose agent was dead](doctor-passes-hosts-without-help.md)
- [`doctor` approved options that never reach the shuffle server](doctor-passes-options-that-reach-no-server.md)
- [A second `install` deleted the agent's right to read tables](install-again-drops-rights.md)
- [`install` took a cut copy, and Spark's worker no longer started](install-keeps-cut-copy.md)
- [A changed `hook` never reached the worker's option](install-keeps-old-hook-directory.md)
- [A shuffle service that ran apart lost its hook at its next start](install-misses-separate-service.md)
- [`install` over a trial overwrote its key before it failed](install-over-trial-destroys-it.md)
- [`install` of three controllers over a trial left no leader, in silence](install-over-trial-passes.md)
- [`install` took an empty `jvm.options`](install-passes-cut-options.md)
- [`install` said that it had started nodes that could not reach Java](install-passes-roots-java.md)
- [`install` made the cluster's keys readable by all](install-publishes-keys.md)
- [A controller that started before its address ended for good](late-address-ends-controller.md)
- [`replica replace` blames a sound replica](replace-blames-sound-replica.md)
- [A warning from `ip` or `tc` stopped the reporter](reporter-parses-warnings.md)
- [A saved history swelled the controller, and saving a large one could end it](restore-swells-controller.md)
- [A restore did nothing until the controller was restarted](restore-waits-for-a-restart.md)
- [A restore lost the time saved of runs that the master still listed](saved-runs-lose-what-was-measured.md)
- [An SNMP 3 passphrase with an umlaut was refused](snmp3-passphrase-not-ascii.md)
- [`status --all` passed a cluster whose agents were all dead](status-passes-dead-cluster.md)
- [systemd's watchdog would kill an agent that waited to join](watchdog-kills-waiting-agent.md)
- [On a busy machine, `doctor` said "cannot listen" beside a sound agent](cold-status-taken-for-stranger.md)
- [Commands failed on a field that a newer node had added](commands-refuse-newer-answers.md)
- [An upgrade step changed the agent's user](copied-units-lose-user.md)
- [`doctor` went on warning after the agent had been let in](doctor-ignores-units-rights.md)
- [Following `doctor`'s advice on logs ended all scheduling on YARN](doctors-fix-turns-yarn-agent-off.md)
- [`install` failed on a healthy host after a trial](install-after-trial-fails.md)
- [`install`'s own line hid a wrong shuffle port from `doctor`](install-blinds-doctors-port-check.md)
- [A second `install` dropped an added `ReadWritePaths=`](install-drops-added-paths.md)
- [`install` left out the authority of a host that joins with no token](install-drops-agents-authority.md)
- [`install` passed a directory for hooks that the agent could not make](install-makes-no-hook-directory.md)
- [`install controller` changed a machine that is not among the peers](install-on-a-stranger.md)
- [Hosts that share Spark's directory shared one draft of `spark-env.sh`](installs-share-a-draft.md)
- [A killed agent kept its status port](killed-agent-keeps-status-port.md)
- [`install` from an old folder undid an upgrade](old-install-undoes-upgrade.md)
- [A passing fault of the state disk undid an operator's mode](saved-mode-lost-to-passing-fault.md)
- [`status` printed a foreign server's reply as hexadecimal](status-dumps-foreign-answer.md)
- [A trial's mode lasted into the next cluster](trial-mode-outlives-its-cluster.md)
- [`install` undid pass-through after a change of the authority](install-drops-mode-after-authority-change.md)
- [`install` misread settings that the agent accepts](install-misreads-settings.md)
- [An upgrade replaced links by copies](upgrade-replaces-linked-files.md)
- [`doctor` named a command that does not run](doctors-renewal-lacks-out.md)
- [`AlertsIT` stalled a disk for its server, but not for its agent](alerts-test-stalls-half-a-disk.md)
- [`./test` failed on two cores, because leases lapsed in the churn test](churn-test-fails-on-two-cores.md)
- [`RollingRestartIT` failed on an overloaded machine](restarts-strike-before-the-shuffle.md)
- [`install` refused to upgrade a controller that has a topology file](topology-cluster-cannot-renew-units.md)
- [`install` replaced a controller's authority by an empty file](install-breaks-topology-controller.md)
- [`install` refused settings that name the authority's files in `/etc/foreflow`](install-refuses-absolute-authority.md)

## After 0.4.0

### Steering around disks

- [A map's spill and its output shared a disk that could not hold both](spill-and-output-share-a-disk.md)
- [Spills used up the only disk that could hold the merged output](spills-use-up-the-emptiest-disk.md)
- [Persisted data no longer fitted after a steered shuffle](persisted-data-no-longer-fits.md)
- [Steering took disks past the site's own limit, and YARN dropped the node](steering-passes-sites-disk-limit.md)
- [A DataNode's hook still moved blocks after Foreflow was removed](uninstalled-hook-still-moves-blocks.md)
- [A disk that refused files looked idle, and drew most of them](disk-that-refuses-files-draws-them.md)
- [A dead disk was called sound once XFS had shut down](dead-xfs-disk-is-called-sound.md)
- [An avoided disk still got Spark's indexes](avoided-disk-gets-indexes.md)
- [An idle disk that could take no block hid a slow one](idle-disk-hides-slow-disk.md)
- [An avoided disk got blocks under HDFS's policy of available space](avoid-leaks-under-space-policy.md)
- [An agent whose state was mounted late forgot its avoided disks](late-state-forgets-avoided-disk.md)
- [A disk that was added to a running DataNode was never steered around](added-disk-never-steered.md)
- [A disk that failed only its writes drew most blocks, and lost them](disk-that-fails-writes-draws-blocks.md)
- [Steering used up the other disks' inodes](steering-uses-up-inodes.md)
- [A nearly full host got a slow host's blocks](rejected-redraw-fills-full-host.md)
- [Avoiding most disks avoided none](avoided-replicas-are-read-first.md)
- [An avoided disk's replica was read second](avoided-replica-read-second.md)
- [An SSD hid its host's slow hard disk from the NameNode](ssd-hides-slow-host.md)
- [Among many SSDs, reads left sound hard disks](flash-median-moves-local-reads.md)
- [Frequent small reads stayed on a slow disk](small-reads-stay-on-slow-disk.md)
- [With `JAVA_HOME=/usr`, no task got the hook](java-home-usr-never-steered.md)
- [`doctor` said that steered tasks get no hook](doctor-denies-steered-tasks.md)
- [The hook could take another Spark's version](version-of-another-spark.md)
- [A forced trial file kept a task from exiting](forced-trial-keeps-task-from-exiting.md)
- [A disk that took no files widened the margin of space](steering-passes-its-margin.md)

### Hooks and fetches

- [Waiting answers fill the shuffle server's heap](waiting-answers-fill-servers-heap.md)
- [Held requests pass Spark's limit on chunks when the hook's memory is full](full-budget-passes-chunk-limit.md)
- [Hadoop's hook starts 16 threads for each disk](hadoop-hook-threads-grow-with-disks.md)
- [A task whose options come from a variable does not start](options-file-in-environment-fails-launch.md)
- [A probe stops a file's writer](probe-blocks-a-files-writer.md)
- [A disk that turns very slow stalls fetches behind the agent's reads](slowed-disk-stalls-behind-read-ahead.md)
- [Written pages are dropped on a Linux that can hide their failure](written-pages-dropped-on-old-linux.md)
- [YARN refuses the tags that the manual gives](yarn-refuses-the-manuals-tags.md)
- [A lost controller stalls Airflow's tasks](lost-controller-stalls-airflows-tasks.md)

### The agent's scheduler and page cache

- [A held fetch used up Spark's retries](held-fetch-uses-up-its-retries.md)
- [A small block waited 45 s beside a more urgent job](small-block-waits-45-seconds.md)
- [A cached shuffle waited for its disk](cached-shuffle-waits-for-its-disk.md)
- [One cold block keeps its shuffle's cached blocks waiting for a hung disk](cold-block-stops-its-shuffles-checks.md)
- [A large job's retries hold up a tiny job](retries-hold-up-a-tiny-job.md)
- [A shuffle of mostly empty blocks stopped all reading ahead](empty-blocks-stop-reading-ahead.md)
- [A replaced disk was scheduled at the old disk's cost](replaced-disk-keeps-old-cost.md)
- [The release at the minute could be missed](release-at-the-minute-misses-its-window.md)
- [With 36 disks an idle agent took over twice its promised processor time](many-disks-double-idle-cost.md)

### Installing and removing

- [`install --namenode` took away the NameNode's options](install-wipes-namenodes-options.md)
- [`uninstall` cut or overlooked options that the site had written](uninstall-cuts-the-sites-options.md)
- [`uninstall` deleted files that executors, YARN and the operator still needed](uninstall-deletes-what-is-needed.md)
- [`uninstall --purge` stopped at a mount point](purge-stops-at-mounted-state.md)
- [`install` read and edited YAML with patterns](install-reads-settings-by-pattern.md)
- [`install` called itself in place of install(1)](install-calls-itself.md)
- [The way back to 0.3.1 left a NameNode's agent unable to start](going-back-strands-namenodes-agent.md)
- [`status` passed a worker that had a hook but no shuffle service](status-passes-idle-hook.md)
- [`status` passed a NameNode that had lost its hook](status-passes-unhooked-namenode.md)
- [`status` did not name every host with an old hook](status-hides-old-hooks.md)
- [`doctor` failed a host that only stores blocks](doctor-fails-storage-only-host.md)
- [The chart took the kubelet's directory for a shuffle disk, and dropped the pods as a source of jobs](chart-counts-kubelets-disk.md)
- [`init` wrote no time zone](init-writes-no-time-zone.md)
- [The tests of three hosts hung if the checkout was under `/var/lib` or `/opt`](three-hosts-hide-the-checkout.md)
- [Python 3.13 refused Foreflow's certificates](strict-clients-refuse-the-certificates.md)
- [`mode --all` left out a running agent in silence](mode-all-skips-running-agent.md)
- [An ended trial came back after a loss of power](ended-trial-returns-after-power-loss.md)
- [A host that could not reach a leader blamed its site's certificate](site-host-blames-its-certificate.md)
- [`install` ran a site's script without its folders](install-runs-script-without-its-home.md)

### Controllers

- [A slow follower never caught up](slow-follower-never-catches-up.md)
- [Syncs of over 1.2 s could end a controller](slow-syncs-end-a-controller.md)
- [One failed write ruined a log at the next reboot](failed-sync-ruins-the-log.md)
- [A renamed controller kept the certificate of its old name](controller-certificate-keeps-old-name.md)
- [The NameNode's steering resumed late after a failover](namenode-steering-resumes-late.md)
- [A lost leader's order of fetches outlasted its 200 ms](lapsed-order-outlasts-its-lease.md)
- [Events pushed a confirmed priority out](events-push-out-priority.md)
- [One fast clock erased every event and priority](fast-clock-erases-dag.md)
- [Forgotten jobs came back after a thousand orders](early-forgotten-jobs-return.md)
- [Large DAGs crashed every controller, again after each restart](large-dags-crash-all-controllers.md)
- [On slow disks the leader denied that it led](slow-disks-silence-leader.md)
- [After a stall of its disks the leader stored running jobs as failed](slow-disks-fail-running-jobs.md)
- [An order to forget delayed a failover](forgetting-delays-failover.md)
- [A job that was put first was passed by a later one](first-priority-is-passed-by-later-job.md)
- [A follower answered 202 to an event that could be lost](follower-confirms-unstored-event.md)
- [A leader that was deposed while it stored saved nights dropped the rest](deposed-leader-drops-saved-nights.md)
- [Many nights ran a small heap out of memory](many-nights-fill-small-heap.md)
- [With no job source, a run that reused an id inherited its priority](reused-id-inherits-priority.md)
- [`jobs --forget --json` printed plain text](forget-ignores-json.md)
- [A bare `NaN` refused a whole event](nan-refuses-event.md)
- [An order to forget hid a running job and its failure](forget-hides-running-job.md)
- [A backup could not undo a mistaken order to forget](backup-cannot-undo-forget.md)
- [A wide order to forget took minutes on a full store](wide-forget-takes-minutes.md)
- [An old token took hosts back to a dropped authority](host-returns-to-dropped-authority.md)
- [An order to forget dropped a running job during its source's outage](forget-drops-unlisted-running-job.md)
- [A refused order to forget blamed earlier orders, though there were none](long-job-blocks-forgetting.md)
- [After an upgrade, a full store refused its own DAGs](full-store-refuses-stored-dags.md)
- [A burst of large packed events ran a controller out of memory](burst-of-large-dags-ends-controller.md)
- [A snapshot held up every commit](snapshot-holds-up-commits.md)

### Alerts, forecasts and reports

- [A failure was hidden by a run beside it](failure-hidden-by-run-beside-it.md)
- [A step outside the cluster hid a late night](step-between-jobs-hides-late-night.md)
- [A long weekend turned off the alerts](long-weekend-turns-off-the-alerts.md)
- [A priority silenced the alert that it was meant to answer](priority-silences-the-late-alert.md)
- [An attempt that YARN had lost counted as progress](second-attempt-counts-as-progress.md)
- [A batch that never started woke nobody](batch-that-never-starts-wakes-nobody.md)
- [A weekly job never made the night late](weekly-job-never-makes-night-late.md)
- [The rerun of a finished job was not counted](rerun-of-finished-job-is-not-counted.md)
- [A cleanup after a failure hid the retry](cleanup-after-failure-hides-the-retry.md)
- [A job that kept failing stopped raising its alert](job-that-keeps-failing-stops-alerting.md)
- [A failover resolved the alert of a late night](failover-resolves-the-late-alert.md)
- [A new deadline applied without its zone](deadline-applies-without-its-zone.md)
- [An earlier start paged for a late night](earlier-start-pages-a-late-night.md)
- [A missed run paged for the last one](missed-run-pages-for-the-last-one.md)
- [A morning's backfill made the night late](morning-backfill-makes-night-late.md)
- [A silent source paged for a late night](source-outage-pages-a-late-night.md)
- [A rule for one run bound the next night](rule-for-one-run-binds-the-next-night.md)
- [Daytime queries hid why a night was late](daytime-queries-hide-why-it-was-late.md)
- [An afternoon's failure was blamed for a late input](afternoon-failure-blamed-for-late-input.md)
- [`explain` told of the run before](explain-tells-of-the-run-before.md)
- [Shards with a number after the date were one job](shards-after-a-date-merge.md)
- [A required job got no warning on its second night](required-job-unnamed-on-second-night.md)
- [A name's second run in a week paged for a late night](second-query-pages.md)
- [Backfills were taken for the job's own runs](backfill-takes-tonights-place.md)
- [The next hour's run was taken for a failed one's retry](next-hours-run-answers-failure.md)
- [A step after one of several predecessors was not counted](one-gap-for-all-predecessors.md)
- [A new leader paged during an outage of the job source](restart-in-outage-pages.md)
- [A night with fewer runs of a job than usual paged](fewer-runs-than-usual-page.md)

### Airflow's events and `estimate`

- [A sensor on yesterday's run raised the late alert every night](sensor-on-yesterday-pages-every-night.md)
- [A sensor on a task group waited for the whole DAG](sensor-on-group-waits-for-whole-dag.md)
- [DAGs that were triggered and awaited in turn lost their order](triggered-dags-lose-their-order.md)
- [A job that ended by chance hid the step before a declared job](bystander-hides-a-step.md)
- [A DAG's trigger hid its other dependencies](parent-hides-other-dependencies.md)
- [Tasks whose events were turned off took no time](tasks-without-events-take-no-time.md)
- [A sensor's wait counted as work](sensors-wait-counts-as-work.md)
- [A mapped task was done once its quickest index ended](mapped-task-counts-as-its-last-event.md)
- [An edge that times refuted took a true one with it](refuted-edge-hides-the-true-one.md)
- [A mapped task that was marked failed ran on](mapped-task-marked-failed-runs-on.md)
- [Two DAGs with sensors on each other lost tonight's chain](sensors-both-ways-cut-tonights-chain.md)
- [A run by hand of a triggered DAG undid its trigger's wait](daytime-run-of-child-loses-trigger-order.md)
- [The manual's timeout lost the events of a burst of tasks](manuals-timeout-loses-a-bursts-events.md)
- [A task group with a former task's name was empty](group-with-a-former-tasks-name-is-empty.md)
- [`estimate` read one piece of a rolled log as the whole](estimate-reads-one-piece-in-silence.md)
- [`estimate` stopped at a redirect to HTTPS](estimate-says-only-302.md)
- [`estimate` took a `file:` address for HDFS](estimate-takes-file-url-for-hdfs.md)
- [`estimate` dropped logs for which the NameNode chose a dead DataNode](estimate-drops-logs-of-dead-datanode.md)
- [`estimate` gave a log up after a silent DataNode](estimate-gives-up-after-a-silent-datanode.md)
- [Unheld requests pass Spark's limit on chunks when the hook's memory is full](full-budget-still-passes-chunk-limit.md)
- [A disk with a long queue is never probed](busy-disk-is-never-probed.md)
- [The benchmark ran out of disk, and named a log that was not there](benchmark-runs-out-of-disk.md)
- [A resting agent did not count fetches whose files were deleted at once](resting-agent-misses-deleted-files.md)
- [A probe that returned hid that all of a disk's lookups were stuck](probe-hides-stuck-lookups.md)
