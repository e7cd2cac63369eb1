package io.foreflow.agent.doctor;

import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.agent.server.FrameworkConf;
import io.foreflow.common.settings.Durations;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Checks that a framework's settings lead its fetches through the agent, and let them outlast a hold or a restart. */
final class FrameworkChecks {
    /** A hung agent is noticed and replaced well within this. */
    private static final long RETRIES_MIN_MILLIS = 10_000;
    /** Twice the longest hold at a disk that keeps up with its queue. */
    private static final long SPARK_TIMEOUT_MIN_MILLIS = 120_000;
    /** The gate lets a Hadoop request go only just before this. */
    private static final long HADOOP_TIMEOUT_MIN_MILLIS = 180_000;

    private final FrameworkConf conf;
    private final GatewayConfig gateway;
    private final Findings findings;

    FrameworkChecks(FrameworkConf conf, GatewayConfig gateway, Findings findings) {
        this.conf = conf;
        this.gateway = gateway;
        this.findings = findings;
    }

    void run() {
        switch (conf.framework()) {
            case SPARK -> checkSpark();
            case HADOOP, YARN -> checkHadoop();
        }
    }

    private void checkSpark() {
        String service = "spark.shuffle.service.enabled";
        long port = isOn(service) ? number("spark.shuffle.service.port", 7337) : number("spark.blockManager.port", 0);
        // An executor that finds its own port taken binds the next, and tells its peers that one.
        boolean displaced = !isOn(service)
                && gateway.services().stream()
                        .flatMap(each -> each.listen().stream())
                        .anyMatch(address -> address.port() == port);
        List<Integer> carried = gateway.services().stream()
                .filter(GatewayConfig.Service::shuffle)
                .map(GatewayConfig.Service::port)
                .toList();
        if (carried.contains((int) port) && !displaced) {
            findings.ok("Spark's executors fetch from port " + port + ", which the agent serves");
        } else {
            findings.add(
                    Level.FAIL,
                    "Spark's fetches would go around the agent, which serves ports " + carried,
                    "set " + service
                            + "=true and spark.shuffle.service.port to the agent's, and move the service itself with SPARK_WORKER_OPTS");
        }
        long retriesMillis =
                number("spark.shuffle.io.maxRetries", 3) * sparkMillis("spark.shuffle.io.retryWait", 5_000);
        if (retriesMillis < RETRIES_MIN_MILLIS) {
            findings.add(
                    Level.WARN,
                    "Spark retries for only " + retriesMillis + " ms, so an agent's restart may rerun maps",
                    "set spark.shuffle.io.retryWait=1s and spark.shuffle.io.maxRetries=30");
        } else {
            findings.ok("Spark retries a fetch for " + retriesMillis / 1000 + " s");
        }
        String timeout = "spark.shuffle.io.connectionTimeout";
        checkTimeout(
                conf.get(timeout).isPresent() ? timeout : "spark.network.timeout",
                key -> sparkMillis(key, 120_000),
                SPARK_TIMEOUT_MIN_MILLIS,
                "120s");
        List.of("spark.network.crypto.enabled", "spark.authenticate.enableSaslEncryption", "spark.ssl.rpc.enabled")
                .forEach(this::checkReadable);
        if (isOn("spark.shuffle.push.enabled")) {
            findings.add(
                    Level.WARN,
                    "push-based shuffle is on, and a connection that carries a push passes unmanaged",
                    "set spark.shuffle.push.enabled=false, or expect little gain");
        }
    }

    private void checkHadoop() {
        int port = (int) number("mapreduce.shuffle.port", 13562);
        String option = isOn("mapreduce.shuffle.ssl.enabled") ? "-Dhttps.proxy" : "-Dhttp.proxy";
        if (gateway.proxy().filter(proxy -> proxy.ports().contains(port)).isEmpty()) {
            findings.add(
                    Level.FAIL, "no proxy carries Hadoop's shuffle port " + port, "list it in 'gateway.proxy.ports'");
        } else if (conf.values().values().stream()
                .noneMatch(value -> value.contains(
                        option + "Port=" + gateway.proxy().get().advertised().port()))) {
            findings.add(
                    Level.FAIL,
                    "Hadoop's reducers would go around the agent",
                    "add " + option + "Host and " + option + "Port for "
                            + gateway.proxy().get().advertised() + " to mapreduce.admin.reduce.child.java.opts");
        } else {
            findings.ok("Hadoop's reducers fetch through the agent's proxy");
        }
        String retry = "mapreduce.reduce.shuffle.fetch.retry.enabled";
        if (!isOn(conf.get(retry).isPresent() ? retry : "yarn.nodemanager.recovery.enabled")) {
            findings.add(
                    Level.WARN, "an agent's restart will stall reducers for 13 s or more", "set " + retry + "=true");
        }
        checkTimeout(
                "mapreduce.reduce.shuffle.read.timeout",
                key -> number(key, 180_000),
                HADOOP_TIMEOUT_MIN_MILLIS,
                "180000");
        checkReadable("mapreduce.shuffle.ssl.enabled");
    }

    private void checkTimeout(String key, Function<String, Long> millisOf, long minMillis, String safe) {
        if (millisOf.apply(key) < minMillis) {
            findings.add(Level.WARN, key + " is close to the longest that a request may be held", "set it to " + safe);
        } else {
            findings.ok(key + " outlasts the usual holds");
        }
    }

    private void checkReadable(String encryptionKey) {
        if (isOn(encryptionKey)) {
            findings.add(
                    Level.WARN,
                    encryptionKey + " hides fetches from the agent, which cannot then gate them by disk",
                    "turn it off where the network is trusted, or expect little gain");
        }
    }

    private boolean isOn(String key) {
        return conf.get(key).filter("true"::equalsIgnoreCase).isPresent();
    }

    private long number(String key, long byDefault) {
        return parse(key, Long::parseLong).orElse(byDefault);
    }

    /** Spark reads a bare number as seconds for these keys, and takes "min" for minutes. */
    private long sparkMillis(String key, long byDefault) {
        return parse(key, text -> Durations.parse(text.matches("\\d+") ? text + "s" : text.replace("min", "m"))
                        .toMillis())
                .orElse(byDefault);
    }

    private Optional<Long> parse(String key, Function<String, Long> parser) {
        try {
            return conf.get(key).map(parser);
        } catch (IllegalArgumentException e) {
            findings.add(
                    Level.WARN, "cannot read the value of " + key + ", so its default is assumed", "write it plainly");
            return Optional.empty();
        }
    }
}
