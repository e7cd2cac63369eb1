package io.foreflow.lab.harness.storm.outcome;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** In milliseconds. */
public record Latency(double p50, double p99, double max) {
    static Latency of(Histogram micros) {
        return new Latency(
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getMaxValue() / 1e3);
    }

    public String describe() {
        return String.format(Locale.ROOT, "p50 %6.1f  p99 %6.1f  max %6.1f ms", p50, p99, max);
    }
}
