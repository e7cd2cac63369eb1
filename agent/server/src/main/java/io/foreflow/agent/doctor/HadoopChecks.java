package io.foreflow.agent.doctor;

import io.foreflow.agent.conf.FrameworkConf;
import java.util.regex.Pattern;

/** Checks that MapReduce's settings let its fetches outlast a hold, and send none to the proxy of release 0.2.0. */
record HadoopChecks(FrameworkConf conf, Findings findings) {
    /** A held reply brings a byte every 4 s, or later if its server's thread is waiting for a disk. */
    private static final long TIMEOUT_MIN_MILLIS = 30_000;

    private static final String TIMEOUT = "mapreduce.reduce.shuffle.read.timeout";
    private static final String CONNECTIONS = "mapreduce.shuffle.max.connections";

    void run() {
        ConfValues hadoop = new ConfValues(conf::hadoop, findings);
        hadoop.number(TIMEOUT)
                // 0 is no timeout.
                .filter(millis -> millis != 0)
                .ifPresent(millis -> hadoop.checkTimeout(TIMEOUT, millis, TIMEOUT_MIN_MILLIS, "180000"));
        if (hadoop.number(CONNECTIONS).orElse(0L) > 0) {
            findings.note(
                    "held fetches count towards " + CONNECTIONS + ", and the agent cannot see those that it turns away",
                    "keep it above the number of reducers that run at once");
        }
        if (hasOption("-D(https?\\.)?proxyPort=1357[34]\\b")) {
            findings.fail(
                    "Hadoop's tasks send their HTTP to the port of Foreflow's former proxy, so their fetches will fail",
                    "take -DproxyHost and -DproxyPort out of their options");
        }
        if (hasOption("-Dforeflow\\.proxy=")) {
            findings.note(
                    "Hadoop's reducers still have the options of foreflow-reducer.jar, which do nothing",
                    "take them out of mapreduce.admin.reduce.child.java.opts");
        }
    }

    private boolean hasOption(String pattern) {
        return conf.hadoopValues().anyMatch(Pattern.compile(pattern).asPredicate());
    }
}
