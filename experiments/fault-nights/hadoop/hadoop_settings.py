"""The hosts of a small Hadoop cluster, and its settings. Faults are noticed in seconds, with or without Foreflow."""

from xml.sax.saxutils import escape

WORKERS = [f"h{number}" for number in range(6)]
NAME_NODES = ["nn0", "nn1"]
CONTROLLERS = ["c0", "c1", "c2"]
ADDRESSES = {host: f"10.0.0.{n + 1}" for n, host in enumerate([*WORKERS, *NAME_NODES, *CONTROLLERS, "master"])}
RACKS = {host: number // 2 for number, host in enumerate(WORKERS)} | {"nn0": 0, "nn1": 1}
SMALL_JVM = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData"
LOGGING = """log4j.rootLogger=INFO,out
log4j.logger.org.apache.hadoop.hdfs.server.namenode.FSNamesystem.audit=WARN
log4j.appender.out=org.apache.log4j.ConsoleAppender
log4j.appender.out.target=System.err
log4j.appender.out.layout=org.apache.log4j.PatternLayout
log4j.appender.out.layout.ConversionPattern=%d %p %c{1}: %m%n
"""


def hdfs(home, mounts):
    return {
        "dfs.nameservices": "site",
        "dfs.ha.namenodes.site": ",".join(NAME_NODES),
        **{f"dfs.namenode.rpc-address.site.{host}": f"{host}:8020" for host in NAME_NODES},
        **{f"dfs.namenode.http-address.site.{host}": f"{host}:9870" for host in NAME_NODES},
        "dfs.namenode.shared.edits.dir": "qjournal://master:8485/site",
        "dfs.client.failover.proxy.provider.site":
            "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider",
        "dfs.client.failover.sleep.max.millis": 2000,
        "dfs.client.failover.max.attempts": 60,
        "dfs.client.socket-timeout": 20000,
        "dfs.journalnode.edits.dir": home / "journal",
        "dfs.namenode.name.dir": home / "names",
        "dfs.namenode.safemode.extension": 0,
        "dfs.namenode.heartbeat.recheck-interval": 10000,
        "dfs.namenode.redundancy.interval.seconds": 1,
        "dfs.ha.tail-edits.period": "1s",
        "dfs.ha.tail-edits.in-progress": "true",
        "dfs.heartbeat.interval": 1,
        "dfs.blocksize": "8m",
        "dfs.permissions.enabled": "false",
        "dfs.datanode.data.dir": ",".join(f"{mount}/hdfs" for mount in mounts),
        "dfs.datanode.failed.volumes.tolerated": 1,
        "dfs.datanode.round-robin-volume-choosing-policy.additional-available-space": 0,
        "dfs.block.scanner.volume.bytes.per.second": 0,
    }


def yarn(kit, host, home, mounts):
    service = "yarn.nodemanager.aux-services.spark_shuffle."
    return {
        "yarn.resourcemanager.hostname": "master",
        "yarn.resourcemanager.connect.retry-interval.ms": 500,
        "yarn.resourcemanager.nodemanagers.heartbeat-interval-ms": 300,
        "yarn.resourcemanager.am.max-attempts": 4,
        "yarn.client.nodemanager-connect.max-wait-ms": 10000,
        "yarn.client.nodemanager-connect.retry-interval-ms": 2000,
        "yarn.nm.liveness-monitor.expiry-interval-ms": 30000,
        "yarn.node-attribute.fs-store.root-dir": f"file://{home}/tmp",
        "yarn.scheduler.minimum-allocation-mb": 512,
        "yarn.nodemanager.hostname": host,
        "yarn.nodemanager.address": f"{host}:8041",
        "yarn.nodemanager.local-dirs": ",".join(f"{mount}/yarn" for mount in mounts),
        # In memory, since YARN gives a host up if the machine's own disk is 90% full.
        "yarn.nodemanager.log-dirs": f"/run/containers/{host}",
        "yarn.nodemanager.resource.memory-mb": 1536,
        "yarn.nodemanager.container-monitor.enabled": "false",
        "yarn.nodemanager.disk-health-checker.interval-ms": 5000,
        "yarn.nodemanager.env-whitelist": "JAVA_HOME,HADOOP_CONF_DIR,PATH",
        "yarn.nodemanager.aux-services": "mapreduce_shuffle,spark_shuffle",
        service + "class": "org.apache.spark.network.yarn.YarnShuffleService",
        service + "classpath": kit / "yarn-shuffle/*",
    }


def map_reduce(kit):
    java = f"-Xmx384m {SMALL_JVM} --add-opens=java.base/java.lang=ALL-UNNAMED"
    return {
        "mapreduce.framework.name": "yarn",
        "mapreduce.application.classpath": f"$HADOOP_CONF_DIR,{kit}/yarn/*",
        # There is no history server. Hadoop ignores an empty value, but not one that expands to nothing.
        "mapreduce.jobhistory.address": "${env.NO_SUCH_VARIABLE:-}",
        "mapreduce.client.completion.pollinterval": 500,
        "mapreduce.client.submit.file.replication": 3,
        "mapreduce.am.max-attempts": 4,
        "mapreduce.task.timeout": 60000,
        "mapreduce.task.io.sort.mb": 12,
        "mapreduce.job.reduce.slowstart.completedmaps": 1,
        "mapreduce.reduce.shuffle.connect.timeout": 10000,
        "mapreduce.reduce.shuffle.retry-delay.max.ms": 3000,
        "yarn.app.mapreduce.am.resource.mb": 512,
        "yarn.app.mapreduce.am.command-opts": java,
        "yarn.app.mapreduce.am.scheduler.heartbeat.interval-ms": 300,
        **{f"mapreduce.{task}.memory.mb": 512 for task in ("map", "reduce")},
        **{f"mapreduce.{task}.java.opts": java for task in ("map", "reduce")},
    }


def spark(kit):
    return [f"-Dspark.{key}={value}" for key, value in {
        "master": "yarn", "app.name": "sorts", "submit.deployMode": "client", "ui.enabled": "false",
        "yarn.jars": f"local:{kit}/jars/*", "yarn.populateHadoopClasspath": "false", "yarn.unmanagedAM.enabled": "true",
        "executor.instances": 3, "executor.cores": 2, "executor.memory": "640m", "executor.maxNumFailures": 20,
        "executor.extraClassPath": kit / "clients", "executor.extraJavaOptions": SMALL_JVM,
        "shuffle.service.enabled": "true", "shuffle.sort.bypassMergeThreshold": 0, "network.timeout": "60s",
        "locality.wait": 0,
    }.items()]


def write(kit, host, home, mounts):
    conf = home / "conf"
    conf.mkdir()
    (conf / "log4j.properties").write_text(LOGGING)
    (conf / "racks").write_text("".join(f"{h} /rack{r}\n{ADDRESSES[h]} /rack{r}\n" for h, r in RACKS.items()))
    files = {
        "core-site": {
            "fs.defaultFS": "hdfs://site",
            "hadoop.tmp.dir": home / "tmp",
            "net.topology.node.switch.mapping.impl": "org.apache.hadoop.net.TableMapping",
            "net.topology.table.file.name": conf / "racks",
            "ipc.client.rpc-timeout.ms": 15000,
            "ipc.client.connect.timeout": 3000,
            "ipc.client.connect.max.retries.on.timeouts": 3,
            "ipc.client.connect.max.retries": 3,
        },
        "hdfs-site": hdfs(home, mounts),
        "yarn-site": yarn(kit, host, home, mounts),
        "mapred-site": map_reduce(kit),
        "capacity-scheduler": {f"yarn.scheduler.capacity.{key}": value for key, value in {
            "root.queues": "default", "root.default.capacity": 100, "maximum-am-resource-percent": 0.5}.items()},
    }
    for name, settings in files.items():
        lines = [f"<property><name>{k}</name><value>{escape(str(v))}</value></property>" for k, v in settings.items()]
        (conf / f"{name}.xml").write_text("\n".join(["<configuration>", *lines, "</configuration>"]))
