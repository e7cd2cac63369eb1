"""HDFS's programs on one host."""

import shutil
from xml.sax.saxutils import escape

from programs import KIT, WORKLOAD, await_true

NAME_PORT, DATA_PORT = 8020, 9866
REPLICAS = 2
# As on a real host, the blocks are not Spark's user's to read.
DATA_USER = "bin"
SERVERS = "org.apache.hadoop.hdfs.server"


class Hdfs:
    def __init__(self, programs, directories=(), settings=None):
        self.programs = programs
        self.directories = directories
        # Spark's programs find the settings there too.
        self.conf = programs.directory("spark/conf")
        self.write("core-site.xml", {"fs.defaultFS": f"hdfs://{programs.options.master}:{NAME_PORT}"})
        self.write("hdfs-site.xml", {
            "dfs.replication": REPLICAS,
            "dfs.blocksize": "64m",
            "dfs.permissions.enabled": "false",
            "dfs.heartbeat.interval": 1,
            "dfs.namenode.name.dir": programs.tmp / "names",
            "dfs.namenode.safemode.extension": 0,
            "dfs.datanode.data.dir": ",".join(map(str, directories)),
            "dfs.datanode.plugins": "io.foreflow.lab.spark.night.DataNodeReadAhead",
            # The scanner would spend its first hours on blocks that were written a moment ago.
            "dfs.block.scanner.volume.bytes.per.second": 0,
            "dfs.datanode.directoryscan.interval": -1,
        } | (settings or {}))

    def write(self, name, settings):
        lines = [f"<property><name>{k}</name><value>{escape(str(v))}</value></property>" for k, v in settings.items()]
        (self.conf / name).write_text("\n".join(["<configuration>", *lines, "</configuration>"]))

    def java(self, log, arguments, **options):
        level = ["-Dlog4j2.level=INFO"]
        return self.programs.java(log, 512, [self.conf, WORKLOAD, KIT / "hdfs/*"], level + arguments, **options)

    def start_name_node(self, stack):
        self.programs.finish("format", self.java("format", [f"{SERVERS}.namenode.NameNode", "-format", "-force"]))
        stack.enter_context(self.java("namenode", [f"{SERVERS}.namenode.NameNode"]))
        await_true(lambda: self.programs.has_logged("namenode", "NameNode RPC up at"), "the NameNode")

    def data_node(self, java_options):
        for directory in self.directories:
            directory.mkdir(exist_ok=True)
            shutil.chown(directory, DATA_USER)
        return self.java("datanode", [*java_options, f"{SERVERS}.datanode.DataNode"], user=[f"--reuid={DATA_USER}"])

    def await_data_node(self):
        await_true(lambda: self.programs.has_logged("datanode", "Successfully sent block report"), "the DataNode")
        if not self.programs.has_logged("datanode", "Started plug-in"):
            raise SystemExit(f"The DataNode would not read ahead. See {self.programs.home}/datanode.log.")

    def upload(self, tables, to):
        nodes = [f"{worker}:{DATA_PORT}" for worker in self.programs.options.workers]
        self.programs.finish("upload", self.java("upload", ["io.foreflow.lab.spark.night.Upload", tables, to, *nodes]))

    def remove(self, directory):
        self.programs.finish("rm", self.java("rm", ["org.apache.hadoop.fs.FsShell", "-rm", "-r", "-f", directory]))
