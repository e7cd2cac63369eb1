package io.foreflow.lab.harness.storm.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.wire.Transfers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StormTest {
    private static final long SPREAD_NANOS = 1_000_000_000;

    @ParameterizedTest
    @CsvSource({"2400, 400000, 30000", "7, 1001, 75", "50, 1, 1", "2, 26, 1", "2, 39, 2"})
    void hasExactlyTheFetchesAskedFor(int hosts, int fetches, int maps) {
        List<Storm.Output> outputs = outputsOf(0, hosts, fetches);

        assertThat(outputs).hasSize(maps).allMatch(output -> output.offsetNanos() <= SPREAD_NANOS);
        assertThat(sizesOf(outputs)).hasSize(fetches);
    }

    @Test
    void isSkewedAndNewEveryTime() {
        List<Long> first = sizesOf(outputsOf(0, 40, 10_000));
        List<Long> sorted = first.stream().sorted().toList();

        assertThat(sorted.get(9_900)).isGreaterThan(10 * sorted.get(5_000));
        assertThat(sizesOf(outputsOf(0, 40, 10_000))).isEqualTo(first);
        assertThat(sizesOf(outputsOf(1, 40, 10_000))).isNotEqualTo(first);
    }

    private static List<Storm.Output> outputsOf(int number, int hosts, int fetches) {
        Storm storm = new Storm(new StormSpec(1, number, fetches, SPREAD_NANOS, false, 2), hosts);
        return IntStream.range(0, hosts)
                .boxed()
                .flatMap(host -> storm.outputsOf(host).stream())
                .toList();
    }

    private static List<Long> sizesOf(List<Storm.Output> outputs) {
        return outputs.stream()
                .map(Storm.Output::transfers)
                .map(Transfers::getSizeBytesList)
                .flatMap(List::stream)
                .toList();
    }
}
