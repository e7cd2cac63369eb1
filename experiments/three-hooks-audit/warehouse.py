"""The earlier audit's two hosts, with HDFS, and with Spark or YARN. Every hooked server has a witness."""
import base64
import collections
import glob
import os
import random
import socket
import ssl
import subprocess
import sys
import time
import zlib
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "hook-audit"))
from hooked import LIGHT, OPENS, Hooked, background, drop, now_us, sh, until  # noqa: E402

TABLES, FILES, LINES = ("orders", "clicks"), 6, 3000
JAVA = f"java -Xmx700m {LIGHT} -XX:ActiveProcessorCount=4 {OPENS}"
HDFS, YARN = "org.apache.hadoop.hdfs.server", "org.apache.hadoop.yarn.server"
MINICLUSTER = "~/.m2/repository/org/apache/hadoop/hadoop-client-minicluster/3.5.0/*.jar"
PASSWORD = "for-tests"


def write_xml(path, settings):
    lines = [f"<property><name>{key}</name><value>{value}</value></property>" for key, value in settings.items()]
    Path(path).write_text("\n".join(["<configuration>", *lines, "</configuration>"]))


def await_log(name, text, times=1):
    log = Path(f"logs/{name}.log")
    until(lambda: log.exists() and log.read_text().count(text) >= times, 240)


class Warehouse(Hooked):
    def start(self, name, command):
        """Each server has a session of its own, as under systemd, and the jobs yield to the rig."""
        is_job = name.startswith(("driver", "worker", "fetchers"))
        return super().start(name, f"nice -n 10 {command}" if is_job else f"setsid {command}")

    def end(self):
        self.note("last_look", holding=[file.name for file in Path("holding").glob("*") if any(file.read_bytes())])
        sh("for host in spark?; do cp -r $host/work $AUDIT_OUT/logs/$host; done; true")
        super().end()

    def configure(self):
        super().configure()
        sh("mkdir -p holding conf conf0 conf1 hadoop hdfs witness sums")
        for directory, n in ("conf", 0), ("conf0", 0), ("conf1", 1):
            self.configure_hadoop(directory, n)
        for n in range(2):
            file = Path(f"etc/agent{n}.yaml")
            lines = [f"framework_conf: {Path.cwd()}/conf{n}" if line.startswith("framework:")
                     and self.options.get("load") == "hadoop" else line for line in file.read_text().splitlines()]
            if "relays" in self.options:
                lines.append(f"relay: {{via: ['worker0:7613', 'worker1:7613'], listen: 'worker{n}:7613'}}")
            file.write_text("\n".join(lines))
        background(self.watch_machine)

    def configure_hadoop(self, directory, n):
        here = Path.cwd()
        settings = {
            "fs.defaultFS": "hdfs://master:8020", "hadoop.tmp.dir": here / f"tmp-{directory}", "dfs.replication": 2,
            "dfs.datanode.hostname": f"worker{n}", "dfs.namenode.resource.du.reserved": 0,
            "dfs.datanode.data.dir": ",".join(disk.replace("local", "hdfs") for disk in self.disks(n)),
            "dfs.blocksize": "32m", "dfs.block.scanner.volume.bytes.per.second": 0,
            "yarn.resourcemanager.hostname": "master", "yarn.nodemanager.hostname": f"worker{n}",
            "yarn.node-attribute.fs-store.root-dir": f"file://{here}/attributes",
            "yarn.scheduler.capacity.root.queues": "default", "yarn.scheduler.capacity.root.default.capacity": 100,
            "yarn.scheduler.capacity.maximum-am-resource-percent": 0.5,
            "yarn.nodemanager.aux-services": "mapreduce_shuffle", "yarn.nodemanager.vmem-check-enabled": "false",
            "yarn.nodemanager.local-dirs": ",".join(self.disks(n)), "yarn.nodemanager.log-dirs": here / f"logs/yarn{n}",
            "yarn.nodemanager.container-executor.os.sched.priority.adjustment": 10,
            "yarn.nodemanager.admin-env.JAVA_TOOL_OPTIONS": f"{LIGHT} -XX:ActiveProcessorCount=2 -Xms32m",
            "mapreduce.framework.name": "yarn", "mapreduce.application.classpath": f"{here}/conf,{here}/hadoop/*",
            "mapreduce.client.completion.pollinterval": 200, "mapreduce.shuffle.ssl.enabled": "tls" in self.options,
        }
        for name in "core-site", "yarn-site", "mapred-site", "hdfs-site", "capacity-scheduler":
            write_xml(f"{directory}/{name}.xml", settings)
        for side in "server", "client":
            write_xml(f"{directory}/ssl-{side}.xml", {
                f"ssl.{side}.{store}.{key}": value for store in ("keystore", "truststore")
                for key, value in {"location": here / "keys.jks", "password": PASSWORD}.items()})
        Path(directory, "log4j.properties").write_text(
            "log4j.rootLogger=INFO,c\nlog4j.appender.c=org.apache.log4j.ConsoleAppender\n"
            "log4j.appender.c.layout=org.apache.log4j.TTCCLayout\n")

    def watch_machine(self):
        before = now_us()
        while True:
            time.sleep(0.005)
            if (now := now_us()) - before > 15_000:
                self.note("stall", from_us=before + 5000)
            before = now

    def java(self, name, host, jars, arguments):
        """One that runs on a host is hooked."""
        place, conf, agents = "", "conf", ""
        if host is not None:
            place, conf = f"ip netns exec worker{host}", f"conf{host}"
            agents = f"-javaagent:witness.jar={name} {self.hook[host]}"
        path = ":".join(f"$PWD/{entry}" for entry in [conf, "sums.jar", *jars.split()])
        return self.start(name, f'{place} {JAVA} -Dlog4j2.level=INFO {agents} -cp "{path}" {arguments}')

    def start_hdfs(self, job, jars):
        sh(f"tr : '\\n' <{HERE}/../../lab/workloads/hadoop/target/runtime.classpath | xargs ln -sf -t hadoop")
        sh(f"ln -s {MINICLUSTER} hdfs && echo 'Premain-Class: Witness' >manifest")
        sh(f"javac -proc:none -cp 'jars/*' -d witness {HERE}/Witness.java && jar cfm witness.jar manifest -C witness .")
        sh(f"javac -nowarn -proc:none -cp '{jars}' -d sums {HERE}/{job}.java && jar cf sums.jar -C sums .")
        sh(f"keytool -genkeypair -keystore keys.jks -storepass {PASSWORD} -keyalg RSA -dname CN=master"
           " -ext san=dns:master,dns:worker0,dns:worker1")
        os.environ["JAVA_HOME"] = str(Path(subprocess.getoutput("command -v java")).resolve().parent.parent)
        servers = "jars/* hdfs/*"
        self.java("format", None, servers, f"{HDFS}.namenode.NameNode -format -force")
        self.running.pop("format").wait()
        self.java("namenode", None, servers, f"{HDFS}.namenode.NameNode")
        for n in range(2):
            self.java(f"server{n}:9866", n, servers, f"{HDFS}.datanode.DataNode")
        for table in TABLES:
            self.make_table(table)
        for n in range(2):
            await_log(f"server{n}:9866", "Successfully sent block report")
        self.java("upload", None, servers, f"org.apache.hadoop.fs.FsShell -put -t 4 {' '.join(TABLES)} /")
        self.running.pop("upload").wait()
        sh(f"rm -r {' '.join(TABLES)}")
        for n, d in self.devices:
            background(self.cool, f"{self.disk}/{n}{d}/mnt")

    def make_table(self, table):
        dice = random.Random(f"{table}{self.options.get('seed')}")
        counts, sums = collections.Counter(), collections.Counter()
        os.mkdir(table)
        for number in range(FILES):
            with open(f"{table}/{number}", "wb") as file:
                for _ in range(LINES):
                    key = min(dice.randrange(60), dice.randrange(60))
                    line = b"%03d" % key + base64.b64encode(dice.randbytes(dice.randrange(8000)))
                    file.write(line + b"\n")
                    counts[key] += 1
                    sums[key] += zlib.crc32(line)
        self.note("table", table=table, rows=[[key, counts[key], sums[key]] for key in sorted(counts)])

    def cool(self, mount):
        """Keeps dropping blocks and map outputs from the page cache, as on a host whose data outgrows its memory."""
        patterns = ("hdfs/current/*/current/finalized/*/*/blk_*", "local/*/*/blockmgr*/*/shuffle*.data",
                    "local/usercache/*/appcache/*/output/*/file.out")
        while True:
            for pattern in patterns:
                for file in glob.glob(f"{mount}/{pattern}"):
                    drop(file)
            time.sleep(1)

    def shake_hands(self, port):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        for n in range(2 * ("tls" in self.options)):
            with context.wrap_socket(socket.create_connection((f"worker{n}", port))) as connection:
                self.note("handshake", version=connection.version())

    def run_spark(self):
        self.start_hdfs("SparkSums", "jars/*")
        tls = {"enabled": "true", "protocol": "TLSv1.3", "keyStore": "$PWD/keys.jks", "trustStore": "$PWD/keys.jks",
               "keyStorePassword": PASSWORD, "keyPassword": PASSWORD, "trustStorePassword": PASSWORD}
        tls = " ".join(f"-Dspark.ssl.rpc.{key}={value}" for key, value in tls.items() if "tls" in self.options)
        deploy = f"{tls} org.apache.spark.deploy"
        self.spark("master", None, f"{deploy}.master.Master -h master")
        for n in range(2):
            self.java(f"server{n}:7337", n, "jars/*", f"{deploy}.ExternalShuffleService")
            self.spark(f"worker{n}", n, f"{deploy}.worker.Worker -h worker{n} -c 8 -m 8g -d $PWD/spark{n}/work"
                       " spark://master:7077")
        await_log("master", "Registering worker", 2)
        self.shake_hands(7337)
        settings = {"master": "spark://master:7077", "jars": "$PWD/sums.jar", "ui.enabled": "false", "cores.max": 8,
                    "shuffle.service.enabled": "true", "hadoop.fs.defaultFS": "hdfs://master:8020",
                    "hadoop.dfs.replication": 1, "hadoop.dfs.blocksize": "32m", "hadoop.parquet.block.size": 1 << 25,
                    "executor.extraJavaOptions": f"{LIGHT} -XX:ActiveProcessorCount=4"}
        options = " ".join(f'"-Dspark.{key}={value}"' for key, value in settings.items())
        return [background(self.drive, table, "jars/*", f"{tls} {options} -Dspark.driver.host=master"
                           f" -Dspark.app.name={table} SparkSums {table} {partitions}")
                for table, partitions in zip(TABLES, (0, 0) if "tables" in self.options else (12, 80))]

    def run_hadoop(self):
        self.start_hdfs("HadoopSums", "hadoop/*")
        self.java("manager", None, "hadoop/*", f"{YARN}.resourcemanager.ResourceManager")
        for n in range(2):
            self.java(f"server{n}:13562", n, "hadoop/*", f"{YARN}.nodemanager.NodeManager")
        for n in range(2):
            await_log(f"server{n}:13562", "Registered with ResourceManager")
        self.shake_hands(13562)
        return [background(self.drive, table, "hadoop/*", f"HadoopSums {table} {reducers}")
                for table, reducers in zip(TABLES, (3, 4))]

    def drive(self, table, jars, arguments):
        status = 0
        while not status and not os.path.exists("stop"):
            status = self.java(f"driver-{table}", None, jars, arguments).wait()
            self.note("application_exited", name=table, status=status)
