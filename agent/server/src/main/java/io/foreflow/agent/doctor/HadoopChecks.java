package io.foreflow.agent.doctor;

import io.foreflow.agent.conf.FrameworkConf;

/** Checks that MapReduce's settings let its fetches outlast a hold. */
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
    }
}
