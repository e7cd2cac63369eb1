#!/usr/bin/env python3
"""Installs the chart, or runs checked jobs in pods, from the node that has the control plane. See README.md."""

import argparse
import base64
import json
import os
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

KIT = Path(__file__).resolve().parent
SHUFFLE_DISK = "/var/lib/shuffles"
VOLUMES = "spark.kubernetes.executor.volumes."
AGENT_MB, HEAP_MB, OVERHEAD_MB = 1024, 1024, 512
HOOKED = {
    "spark.kubernetes.executor.container.image": "localhost/spark-with-hook:lab",
    VOLUMES + "emptyDir.foreflow.mount.path": "/foreflow",
}
WORDS = {
    "direct": {},
    # The two executors share out the memory of their node's agent.
    "roomy": {"spark.executor.memoryOverhead": f"{OVERHEAD_MB + AGENT_MB // 2}m"},
    "image": HOOKED,
    "killed": {},
    "template": {"spark.kubernetes.executor.podTemplateFile": KIT / "executor-pod.yaml"},
    "host-path": {
        VOLUMES + "hostPath.spark-local-dir-1.mount.path": "/data",
        VOLUMES + "hostPath.spark-local-dir-1.options.path": SHUFFLE_DISK,
    },
    "claim": {
        VOLUMES + "persistentVolumeClaim.spark-local-dir-1." + key: value for key, value in
        {"mount.path": "/data", "options.claimName": "OnDemand", "options.storageClass": "shuffles",
         "options.sizeLimit": "1Gi"}.items()
    },
    "baseline": {"spark.kubernetes.namespace": "baseline"},
    "spread": {
        "spark.kubernetes.driver.podTemplateFile": KIT / "host-network.json",
        "spark.kubernetes.executor.podTemplateFile": KIT / "host-network.json",
        # Executors claim the default port, so each gets a node of its own.
        "spark.driver.blockManager.port": 7080,
    },
}


def run(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, text=True, stdout=subprocess.PIPE, **options).stdout


def get(*arguments):
    return json.loads(run("kubectl", "get", *arguments, "--output=json"))


def apply(kind, name, labels=None, **fields):
    described = {"apiVersion": "v1", "kind": kind, "metadata": {"name": name, "labels": labels}} | fields
    run("kubectl", "apply", "--filename=-", input=json.dumps(described))


def add_volume(storage_class, parent, node):
    name = f"{storage_class}-{time.time_ns()}"
    run("install", "-d", "-m", 777, f"{parent}/{name}")
    here = {"key": "kubernetes.io/hostname", "operator": "In", "values": [node]}
    apply("PersistentVolume", name, spec={
        "storageClassName": storage_class, "capacity": {"storage": "10Gi"}, "local": {"path": f"{parent}/{name}"},
        "accessModes": ["ReadWriteOncePod" if storage_class == "shuffles" else "ReadWriteOnce"],
        "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [here]}]}}})


def server():
    return run("kubectl", "config", "view", "--output=jsonpath={.clusters[0].cluster.server}")


def install(options):
    apply("Namespace", "jobs")
    apply("Namespace", "baseline", {"pod-security.kubernetes.io/enforce": "baseline"})
    apply("ClusterRoleBinding", "drivers", apiVersion="rbac.authorization.k8s.io/v1",
          roleRef={"kind": "ClusterRole", "name": "edit", "apiGroup": "rbac.authorization.k8s.io"},
          subjects=[{"kind": "ServiceAccount", "name": "default", "namespace": name} for name in ("jobs", "baseline")])
    here = {"nodeSelector": {"kubernetes.io/hostname": options.node}}
    network = {"hostNetwork": True, "dnsPolicy": "ClusterFirstWithHostNet"} if options.spread else {}
    replicas = 1 if options.spread else 3
    for _ in range(replicas):
        add_volume("state", KIT, options.node)
    values = {
        "image": "localhost/foreflow:lab", "sparkNamespaces": ["jobs", "baseline"], "apiServer": server(),
        "agent": {"memory": f"{AGENT_MB}Mi", "disks": [SHUFFLE_DISK], "pod": network or here,
                  "state": f"/var/lib/foreflow-{time.time_ns()}"},
        "controller": {"replicas": replicas, "storageClass": "state", "pod": network | here, "cpu": "100m"},
    }
    run("helm", "uninstall", "ff", "--namespace=foreflow", "--ignore-not-found")
    run("kubectl", "delete", "namespace/foreflow", "--ignore-not-found")
    run("helm", "install", "ff", KIT / "deploy/chart", "--namespace=foreflow", "--create-namespace", "--wait",
        "--timeout=2m", "--values=-", input=json.dumps(values))


def ask(component, port, path):
    """What each of the chart's pods of one kind answers, if it does."""
    for name, content in get("secret/ff-certs", "--namespace=foreflow")["data"].items():
        (KIT / name).write_bytes(base64.b64decode(content))
    tls = ssl.create_default_context(cafile=KIT / "authority.pem")
    tls.check_hostname = False
    tls.load_cert_chain(KIT / "operator0.pem", KIT / "operator0.key")
    answers = {}
    for pod in get("pods", "--namespace=foreflow", f"--selector=app.kubernetes.io/component={component}")["items"]:
        url = f"https://{pod['status']['podIP']}:{port}{path}"
        try:
            with urllib.request.urlopen(url, timeout=5, context=tls) as reply:
                answers[pod["spec"]["nodeName"]] = reply.read().decode()
        except OSError as error:
            print(f"{pod['metadata']['name']}: {error}", file=sys.stderr)
    return answers


def kill_agent():
    """The one on this node, by its container's process."""
    containers = run("ctr", "--namespace=k8s.io", "containers", "list", "--quiet",
                     'labels."io.kubernetes.container.name"==agent').split()
    tasks = dict(line.split()[:2] for line in run("ctr", "--namespace=k8s.io", "tasks", "list").splitlines())
    [running] = tasks.keys() & containers
    os.kill(int(tasks[running]), signal.SIGKILL)


def submit(options, words, name):
    settings = {
        "spark.master": "k8s://" + server(), "spark.kubernetes.driver.master": server(),
        "spark.kubernetes.namespace": "jobs", "spark.kubernetes.driver.pod.name": name,
        "spark.kubernetes.container.image": "localhost/spark:lab",
        "spark.kubernetes.submission.waitAppCompletion": "false",
        "spark.kubernetes.driver.label.dag_id": "nightly", "spark.kubernetes.driver.label.task_id": words[0],
        f"spark.kubernetes.{'driver.' * ('spread' in words)}node.selector.kubernetes.io/hostname": options.node,
        "spark.executor.instances": 2, "spark.executor.cores": 4, "spark.kubernetes.executor.request.cores": 1,
        "spark.executor.memory": f"{HEAP_MB}m", "spark.executor.memoryOverhead": f"{OVERHEAD_MB}m",
        "spark.executor.extraJavaOptions": "-XX:+AlwaysPreTouch",
        "spark.scheduler.minRegisteredResourcesRatio": 1, "spark.authenticate": "true", "spark.ui.enabled": "false",
        "spark.serializer": "org.apache.spark.serializer.KryoSerializer", "spark.locality.wait": 0,
        "spark.shuffle.sort.bypassMergeThreshold": 0, "spark.shuffle.io.serverThreads": 32,
    }
    for word in words:
        settings |= dict([word.split("=", 1)]) if "=" in word else WORDS[word]
    template = (KIT / "deploy/executor-pod.yaml").read_text()
    (KIT / "executor-pod.yaml").write_text(template.replace("IMAGE", "localhost/foreflow:lab"))
    (KIT / "host-network.json").write_text('{"apiVersion": "v1", "kind": "Pod", "spec": {"hostNetwork": true,'
                                           ' "dnsPolicy": "ClusterFirstWithHostNet"}}')
    with open(options.out / f"{name}-submit.log", "w") as log:
        run(KIT / "base/opt/java/bin/java", "-cp", KIT / "spark/jars/*", "org.apache.spark.deploy.SparkSubmit",
            "--deploy-mode=cluster", "--name=race", *(f"--conf={key}={value}" for key, value in settings.items()),
            "--class=io.foreflow.lab.spark.realkernel.BenchmarkDriver", "local:///opt/spark/jars/foreflow-spark.jar",
            options.job, options.limit, stderr=log)
    return "--namespace=" + settings["spark.kubernetes.namespace"]


def race(options, case):
    words, name = case.split("+"), f"race-{int(time.time())}"
    before = {node: json.loads(text) for node, text in ask("agent", 7612, "/api/status").items()}
    for _ in range(2 * ("claim" in words)):
        add_volume("shuffles", SHUFFLE_DISK, options.node)
    namespace = submit(options, words, name)
    run("kubectl", "wait", namespace, f"pod/{name}", "--for=condition=Ready", "--timeout=2m")
    result = {"case": case, "job": options.job, "answer": "missing"}
    driver = subprocess.Popen(["kubectl", "logs", namespace, "--follow", name], text=True, stdout=subprocess.PIPE)
    with driver, open(options.out / f"{name}.log", "w", buffering=1) as log:
        for line in driver.stdout:
            log.write(line)
            if line == "begun\n" and "killed" in words:
                time.sleep(4)
                kill_agent()
            elif line.startswith("{"):
                result |= json.loads(line)
    run("kubectl", "delete", namespace, f"pod/{name}", "--cascade=foreground")
    agents = {node: json.loads(text) for node, text in ask("agent", 7612, "/api/status").items()}
    ahead = {node: (status["read_ahead_bytes"] - sum(old["read_ahead_bytes"] for old in before.values()
                                                     if old["incarnation"] == status["incarnation"])) // 10 ** 6
             for node, status in agents.items()}
    with open(options.out / "results.jsonl", "a") as results:
        print(json.dumps(result | {"before": before, "agents": agents}), file=results)
    start, middle, end = (result.get(f"{mark}_ms", 0) / 1000 for mark in ("start", "middle", "end"))
    print(f"{case}: {result['answer']}; maps {middle - start:.1f} s, the rest {end - middle:.1f} s;"
          f" MB read ahead: {ahead}", flush=True)
    return result["answer"] == "right"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node", help="this node's name")
    parser.add_argument("cases", nargs="+", help="'install', or words joined by +, of: " + ", ".join(WORDS))
    parser.add_argument("--spread", action="store_true", help="install on every node, in the hosts' network")
    parser.add_argument("--job", default="repartition:80:200:1600", help="KIND:MAPS:REDUCERS:MEGABYTES")
    parser.add_argument("--limit", default=400, help="seconds")
    parser.add_argument("--out", type=Path, default=Path())
    options = parser.parse_args()
    if not (KIT / "kubeconfig").exists():
        # kubectl would go to its default server.
        parser.error("run this from a kit, after its node.sh")
    os.environ |= {"PATH": f"{KIT}/bin:{os.environ['PATH']}", "KUBECONFIG": str(KIT / "kubeconfig")}
    if options.cases == ["install"]:
        install(options)
        return
    right = [race(options, case) for case in options.cases]
    (options.out / "runs.txt").write_text("".join(ask("controller", 7602, "/api/runs.txt").values()))
    sys.exit(not all(right))


if __name__ == "__main__":
    main()
