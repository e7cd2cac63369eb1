package io.foreflow.controller.jobs;

import io.foreflow.controller.planner.jobs.Forecast;
import io.foreflow.controller.planner.jobs.Forecast.AtRisk;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The leader's last forecast as metrics. With none, the night's are NaN, and no job has any. One thread at a time may update it. */
final class ForecastMetrics {
    private static final String PREFIX = "foreflow.forecast.";

    /** Of each metric, since a rule can give half a million jobs a deadline. */
    private static final int JOBS_MAX = 100;

    /** A metric with a series for each of some jobs. The label is {@code name}, since Prometheus has its own {@code job}. */
    private static final class JobGauge {
        private final MultiGauge gauge;
        private volatile Map<Tags, Double> values = Map.of();

        JobGauge(MeterRegistry metrics, String name, String description) {
            gauge = MultiGauge.builder(PREFIX + name).description(description).register(metrics);
        }

        /** A series that stays is not registered anew, since a scrape that missed it would reset its alert. */
        void show(Stream<Map.Entry<Tags, Double>> series) {
            Map<Tags, Double> next = new HashMap<>();
            series.limit(JOBS_MAX).forEach(each -> next.putIfAbsent(each.getKey(), each.getValue()));
            values = next;
            gauge.register(next.keySet().stream()
                    .map(tags -> MultiGauge.Row.of(tags, this, own -> own.values.getOrDefault(tags, Double.NaN)))
                    .toList());
        }
    }

    private final MeterRegistry metrics;
    private final JobGauge overruns;
    private final JobGauge failures;
    private final JobGauge critical;
    private volatile Optional<Forecast> forecast = Optional.empty();

    ForecastMetrics(MeterRegistry metrics) {
        this.metrics = metrics;
        moment("end.seconds", "When tonight's jobs are expected to end, since 1970", Forecast::expectedEndMillis);
        moment("end.earliest.seconds", "The early end of that forecast's range", Forecast::earliestEndMillis);
        moment("end.latest.seconds", "The late end of that forecast's range", Forecast::latestEndMillis);
        gauge(
                "deadline.seconds",
                "The night's deadline, since 1970",
                now -> now.deadlineMillis() == 0 ? Double.NaN : now.deadlineMillis() / 1e3);
        gauge(
                "night.overrun.seconds",
                "How long after that deadline the night is expected to end. Negative while it has time to spare",
                Forecast::overrunSeconds);
        gauge("jobs.at.risk", "Jobs that may end after their deadlines", now -> now.atRisk()
                .size());
        overruns = new JobGauge(
                metrics,
                "job.overrun.seconds",
                "How long after its own deadline a job at risk is expected to end. Infinite if nothing says when it will end");
        failures = new JobGauge(metrics, "job.failed", "1 for each of the night's jobs whose last attempt has failed");
        critical = new JobGauge(metrics, "critical.job", "1 for the first job of the critical path that is not done");
    }

    void update(Optional<Forecast> next) {
        forecast = next;
        overruns.show(next.stream()
                .flatMap(now -> now.atRisk().stream())
                .sorted(Comparator.comparingDouble(AtRisk::overrunSeconds).reversed())
                .map(job -> Map.entry(Tags.of("name", job.job()), job.overrunSeconds())));
        failures.show(next.stream()
                .flatMap(now -> now.failed().stream())
                .map(job -> Map.entry(Tags.of("name", job.job(), "id", job.id()), 1.0)));
        critical.show(next.stream()
                .flatMap(now -> now.criticalPath().stream())
                .filter(job -> !job.state().equals("done"))
                .limit(1)
                .map(job -> Map.entry(Tags.of("name", job.job(), "state", job.state()), 1.0)));
    }

    private void moment(String name, String description, ToDoubleFunction<Forecast> millis) {
        gauge(name, description, now -> now.nightsLearnt() == 0 ? Double.NaN : millis.applyAsDouble(now) / 1e3);
    }

    private void gauge(String name, String description, ToDoubleFunction<Forecast> value) {
        Gauge.builder(PREFIX + name, () -> forecast.map(value::applyAsDouble).orElse(Double.NaN))
                .description(description)
                .register(metrics);
    }
}
