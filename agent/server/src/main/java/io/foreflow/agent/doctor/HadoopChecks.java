package io.foreflow.agent.doctor;

import io.foreflow.agent.conf.FrameworkConf;
import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.common.settings.Address;
import java.util.Optional;
import java.util.regex.Pattern;

/** Checks that MapReduce's settings lead its fetches through the agent, and let them outlast a hold or a restart. */
final class HadoopChecks {
    /** The gate lets a request go only just before this. */
    private static final long TIMEOUT_MIN_MILLIS = 180_000;

    private static final String NOT_PROXIED = "'-Dhttp.nonProxyHosts=169.254.*|metadata.google.internal'";

    private final FrameworkConf conf;
    private final GatewayConfig gateway;
    private final Findings findings;
    private final ConfValues hadoop;
    private final int shufflePort;

    HadoopChecks(FrameworkConf conf, GatewayConfig gateway, Findings findings) {
        this.conf = conf;
        this.gateway = gateway;
        this.findings = findings;
        this.hadoop = new ConfValues(conf::hadoop, findings);
        this.shufflePort =
                hadoop.number("mapreduce.shuffle.port").orElse(13562L).intValue();
    }

    int shufflePort() {
        return shufflePort;
    }

    /** Returns whether every job is meant to go through the agent. If they need not, that is only a note. */
    boolean run(boolean needed) {
        boolean encrypted = hadoop.isOn("mapreduce.shuffle.ssl.enabled");
        boolean whole = checkProxy(encrypted, needed ? Level.FAIL : Level.NOTE);
        if (!needed && gateway.proxy().isEmpty()) {
            return false;
        }
        if (whole && conf.hadoopValues().noneMatch(value -> value.matches("(?s).*nonProxyHosts=\\S*169\\.254\\..*"))) {
            findings.add(
                    Level.FAIL,
                    "reducers would ask the proxy for a cloud's credentials, which it refuses",
                    "add " + NOT_PROXIED + " to the proxy's options");
        }
        String retry = "mapreduce.reduce.shuffle.fetch.retry.enabled";
        if (!hadoop.isOn(hadoop.get(retry).isPresent() ? retry : "yarn.nodemanager.recovery.enabled")) {
            findings.add(
                    Level.WARN,
                    "a reply that a supervisor's restart cuts would count against its reducer and its map",
                    "set " + retry + "=true");
        }
        String timeout = "mapreduce.reduce.shuffle.read.timeout";
        hadoop.checkTimeout(timeout, hadoop.number(timeout).orElse(TIMEOUT_MIN_MILLIS), TIMEOUT_MIN_MILLIS, "180000");
        hadoop.checkReadable("mapreduce.shuffle.ssl.enabled");
        String failures = "mapreduce.reduce.shuffle.maxfetchfailures";
        if (encrypted && hadoop.number(failures).orElse(10L) > 1) {
            findings.add(
                    Level.FAIL,
                    "with an encrypted shuffle, reducers would not report a dead NodeManager's maps, and jobs would fail",
                    "set " + failures + "=1");
        }
        checkTez();
        return whole;
    }

    private boolean checkProxy(boolean encrypted, Level level) {
        Optional<Address> proxy = gateway.proxy()
                .filter(found -> found.ports().contains(shufflePort))
                .map(GatewayConfig.Proxy::advertised);
        if (proxy.isEmpty()) {
            findings.add(
                    level, "no proxy carries Hadoop's shuffle port " + shufflePort, "list it in 'gateway.proxy.ports'");
            return false;
        }
        Pattern option = Pattern.compile("-D(" + (encrypted ? "https" : "http") + "\\.)?proxyPort="
                + proxy.get().port() + "\\b");
        if (conf.hadoopValues().anyMatch(option.asPredicate())) {
            findings.ok("Hadoop's reducers fetch through the agent's proxy");
            return true;
        }
        findings.add(
                level,
                "Hadoop's reducers would go around the agent, unless their job opts in",
                "add -DproxyHost=127.0.0.1 -DproxyPort=" + proxy.get().port() + " " + NOT_PROXIED
                        + " to mapreduce.admin.reduce.child.java.opts");
        return false;
    }

    private void checkTez() {
        long port = hadoop.number("tez.shuffle.port").orElse(13563L);
        if (hadoop.get("yarn.nodemanager.aux-services").orElse("").contains("tez")
                && PortChecks.listened(gateway).anyMatch(address -> address.port() == port)) {
            findings.add(Level.FAIL, "port " + port + " is that of Tez's shuffle service", "give the agent another");
        }
    }
}
