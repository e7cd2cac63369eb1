package io.foreflow.agent.doctor;

import io.foreflow.agent.conf.FrameworkConf;
import io.foreflow.common.settings.Durations;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks that Spark's settings lead its fetches to the shuffle service, and let them outlast a hold. */
record SparkChecks(FrameworkConf conf, Findings findings) {
    private static final String PORT = "spark.shuffle.service.port";
    private static final int USUAL_PORT = 7337;
    /** A hook lets a quiet connection have a block a little sooner. */
    private static final long TIMEOUT_MIN_MILLIS = 30_000;

    void run() {
        checkTimeout();
        long port = servicePort();
        Optional<Long> servers =
                new ConfValues(conf.isOnYarn() ? conf::hadoop : conf::forWorker, findings).number(PORT);
        if (conf.hasShuffleService() && servers.filter(own -> own != port).isPresent()) {
            findings.fail(
                    "Spark's executors fetch from port " + port + ", but its shuffle service has port " + servers.get(),
                    "give both the same " + PORT);
        }
    }

    private ConfValues spark() {
        return new ConfValues(conf::spark, findings);
    }

    private void checkTimeout() {
        Stream.of("spark.shuffle.io.connectionTimeout", "spark.network.timeout")
                .filter(key -> spark().get(key).isPresent())
                .findFirst()
                .ifPresent(key ->
                        spark().checkTimeout(key, millis(key).orElse(TIMEOUT_MIN_MILLIS), TIMEOUT_MIN_MILLIS, "120s"));
    }

    /** On YARN, executors prefer Hadoop's settings to Spark's for this one key. */
    private long servicePort() {
        Optional<Long> hadoops = conf.isOnYarn()
                ? spark().number("spark.hadoop." + PORT).or(() -> new ConfValues(conf::hadoop, findings).number(PORT))
                : Optional.empty();
        return hadoops.or(() -> spark().number(PORT)).orElse((long) USUAL_PORT);
    }

    /** Spark reads a bare number as seconds for these keys, takes "min" for minutes, and drops parts of a second. */
    private Optional<Long> millis(String key) {
        return spark().parse(key, text -> Durations.parse(text.matches("\\d+") ? text + "s" : text.replace("min", "m"))
                .truncatedTo(ChronoUnit.SECONDS)
                .toMillis());
    }
}
