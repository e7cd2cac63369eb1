package io.foreflow.lab.spark.realkernel;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class BenchmarkJobTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "repartition",
                "out-of-order",
                "join-aggregate-sort",
                "skewed-join",
                "window",
                "two-joins",
                "read-twice"
            })
    void sparkGivesTheAnswerThatWasWorkedOutWithoutAShuffle(String kind) throws Exception {
        SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .getOrCreate();
        BenchmarkJob job = BenchmarkJob.parse(kind + ":4:6:5");
        job.begin(spark);
        assertThat(job.finish(spark)).isNotZero().isEqualTo(job.expected(spark));
    }
}
