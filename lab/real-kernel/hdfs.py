"""HDFS's programs on one host."""

import shutil
import socket
from xml.sax.saxutils import escape

from class_archive import ARCHIVED_PATH, USE_ARCHIVE
from programs import KIT, await_true

NAME_PORT, DATA_PORT = 8020, 9866
# The archive is cold data that no job reads. Balancing moves only that, so every run finds the tables where they were.
TABLES, OUTPUT, ARCHIVE = "/tables", "/output", "/archive"
BACKGROUND = {"read": TABLES, "write": f"{OUTPUT}/background", "balance": ARCHIVE}
# As on a real host, the blocks are not Spark's user's to read.
DATA_USER = "bin"
SERVERS = "org.apache.hadoop.hdfs.server"
NIGHT = "io.foreflow.lab.spark.night"


def write_site(file, settings):
    lines = [f"<property><name>{k}</name><value>{escape(str(v))}</value></property>" for k, v in settings.items()]
    file.write_text("\n".join(["<configuration>", *lines, "</configuration>"]))


class Hdfs:
    def __init__(self, programs, run, directories=()):
        self.programs = programs
        options = programs.options
        self.directories = directories
        # Spark's programs find the settings there too.
        self.conf = programs.directory("spark/conf")
        self.names = options.scratch / "names"
        racks = getattr(options, "racks", {})
        self.racks = {worker: f"/rack{racks[worker]}" if racks else "/default-rack" for worker in options.workers}
        (self.conf / "racks").write_text(
            "".join(f"{host} {rack}\n{socket.gethostbyname(host)} {rack}\n" for host, rack in self.racks.items()))
        write_site(self.conf / "core-site.xml", {
            "fs.defaultFS": f"hdfs://{options.master}:{NAME_PORT}",
            "net.topology.node.switch.mapping.impl": "org.apache.hadoop.net.TableMapping",
            "net.topology.table.file.name": self.conf / "racks",
        })
        write_site(self.conf / "hdfs-site.xml", {
            "dfs.replication": run.work.replicas,
            "dfs.blocksize": "64m",
            "dfs.permissions.enabled": "false",
            "dfs.heartbeat.interval": 1,
            "dfs.namenode.name.dir": self.names / "image",
            "dfs.namenode.safemode.extension": 0,
            # So that the last run's output is gone before the clock starts.
            "dfs.namenode.invalidate.work.pct.per.iteration": 1,
            "dfs.namenode.redundancy.interval.seconds": 1,
            "dfs.datanode.data.dir": ",".join(map(str, directories)),
            "dfs.datanode.plugins": "io.foreflow.lab.spark.night.DataNodeReadAhead",
            # The scanner would spend its first hours on blocks that were written a moment ago.
            "dfs.block.scanner.volume.bytes.per.second": 0,
            "dfs.datanode.directoryscan.interval": -1,
            # Or the last GB of each small spindle is out of use.
            "dfs.datanode.round-robin-volume-choosing-policy.additional-available-space": 0,
        } | run.settings("dfs."))

    def java(self, log, arguments, **options):
        java = [*USE_ARCHIVE, "-Dlog4j2.level=INFO", *arguments]
        return self.programs.java(log, 512, [*ARCHIVED_PATH, self.conf, KIT / "hdfs/*"], java, **options)

    def tool(self, log, main, *arguments):
        """A short program, which the second compiler would only slow."""
        self.programs.finish(log, self.java(log, ["-XX:TieredStopAtLevel=1", main, *arguments]))

    def start_name_node(self, stack, java_options):
        """It keeps the files of earlier runs. DataNodes wait until it is up."""
        if not self.names.exists():
            self.names.mkdir()
            self.names.chmod(0o777)
            self.tool("format", f"{SERVERS}.namenode.NameNode", "-format", "-force")
        stack.enter_context(self.java("namenode", [*java_options, f"{SERVERS}.namenode.NameNode"]))

    def data_node(self, java_options):
        for directory in self.directories:
            directory.mkdir(exist_ok=True)
            shutil.chown(directory, DATA_USER)
        return self.java("datanode", [*java_options, f"{SERVERS}.datanode.DataNode"], user=[f"--reuid={DATA_USER}"])

    def await_data_node(self):
        await_true(lambda: self.programs.has_logged("datanode", "Successfully sent block report"), "the DataNode")
        if not self.programs.has_logged("datanode", "Started plug-in"):
            raise SystemExit(f"The DataNode would not read ahead. See {self.programs.name_log('datanode')}.")

    def upload(self, tables, to, replicas, share, shares):
        nodes = [f"{worker}:{DATA_PORT}{rack}" for worker, rack in self.racks.items()]
        upload = [f"{NIGHT}.Upload", tables, to, replicas, share, shares, *nodes]
        self.programs.finish("upload", self.java("upload", upload))

    def remove(self, directory):
        self.tool("rm", "org.apache.hadoop.fs.FsShell", "-rm", "-r", "-f", directory)

    def background(self, kind, mb_s):
        """A program that loads HDFS from this host while its context lasts. `kind` is one of BACKGROUND."""
        load = [f"{NIGHT}.Background", kind, BACKGROUND[kind], mb_s, self.programs.options.name]
        return self.java(f"background-{kind}", ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", *load])
