package io.foreflow.lab.spark.night;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarehouseTest {
    private static SparkSession spark;

    @TempDir
    Path directory;

    @BeforeAll
    static void startSpark() {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.shuffle.partitions", 2)
                .getOrCreate();
    }

    @AfterAll
    static void stopSpark() {
        spark.stop();
    }

    @Test
    void anAnswerChangesWithAnyRowOrValue() {
        assertThat(Stream.of(
                                "(1, null), (2, 3)",
                                "(null, 1), (2, 3)",
                                "(1, null), (3, 2)",
                                "(1, 3), (2, null)",
                                "(1, null), (2, 3), (2, 3)",
                                "(1, null), (2, 3), (4, 4), (4, 4)")
                        .map(WarehouseTest::answerOf))
                .doesNotHaveDuplicates();
    }

    @Test
    void anAnswerIgnoresTheOrderOfRowsAndOfSums() {
        assertThat(answerOf("(1, 0.1d + 0.2d + 0.3d), (2, 0d)"))
                .isEqualTo(answerOf("(2, 0d), (1, 0.3d + 0.2d + 0.1d)"));
    }

    @Test
    void aJobReadsWhatAnotherWroteAndGivesTheSameAnswerWrittenOrCollected() throws IOException {
        String sum = "select sum(twice) total from doubled";
        Map<String, String> answers = Prepare.answers(
                warehouse(),
                new NightJob("doubled", "select 2 * id twice from numbers", List.of(), true, Map.of()),
                new NightJob("written", sum, List.of("doubled"), true, Map.of()),
                new NightJob("collected", sum, List.of("doubled"), false, Map.of()));
        assertThat(answers.get("written")).isEqualTo(answers.get("collected")).isEqualTo(answerOf("(90L)"));
    }

    @Test
    void theSharesOfATableTogetherHaveEachRowOnce() {
        Dataset<Row> numbers = spark.range(0, 60, 1, 6).toDF();
        for (int share = 0; share < 3; share++) {
            Prepare.write("numbers", numbers, directory + "/" + share, share, 3);
            assertThat(spark.read()
                            .parquet(directory + "/" + share + "/numbers")
                            .count())
                    .isEqualTo(20);
        }
        assertThat(Answer.of(spark.read().parquet(directory + "/*/numbers"))).isEqualTo(Answer.of(numbers));
    }

    @Test
    void theAnswerIsOfWhatIsOnDisk() throws IOException {
        Supplier<String> answer =
                warehouse().run(new NightJob("copy", "select id from numbers", List.of(), true, Map.of()));
        assertThat(answer.get()).startsWith("10 rows");
        try (Stream<Path> files = Files.list(directory.resolve("output/copy"))) {
            Files.delete(files.filter(file -> file.toString().endsWith(".parquet"))
                    .findAny()
                    .orElseThrow());
        }
        assertThat(answer.get()).startsWith("5 rows");
    }

    @Test
    void aJobsSettingsApplyToItAndToNoOtherJob() throws IOException {
        String sql = "select distinct current_timezone() from numbers";
        Warehouse warehouse = warehouse();
        String usual = answerOf("(current_timezone())");
        Map<String, String> settings = Map.of("spark.sql.session.timeZone", "Pacific/Nauru");
        assertThat(warehouse
                        .run(new NightJob("own", sql, List.of(), false, settings))
                        .get())
                .isEqualTo(answerOf("('Pacific/Nauru')"));
        assertThat(warehouse
                        .run(new NightJob("other", sql, List.of(), false, Map.of()))
                        .get())
                .isEqualTo(usual);
    }

    @Test
    void theTablesHaveKeysThatJoinAndEventsThatAreSkewedAndRepeated() {
        Map<String, Dataset<Row>> tables = Tables.make(spark, 0.01);
        List.of("web_sales", "web_returns", "clicks")
                .forEach(name -> tables.get(name).createOrReplaceTempView(name));
        Row returns = spark.sql("""
                select count(*), count(ws_item_sk), count_if(ws_ext_list_price != ws_list_price * ws_quantity)
                from web_returns left join web_sales on ws_item_sk = wr_item_sk and ws_order_number = wr_order_number""").first();
        assertThat(returns.getLong(0)).isPositive().isEqualTo(returns.getLong(1));
        assertThat(returns.getLong(2)).isZero();
        Row clicks = spark.sql("select count(*), count(distinct event_id), count_if(user_sk = 1) from clicks")
                .first();
        assertThat(clicks.getLong(1)).isEqualTo(clicks.getLong(0) * 49 / 50);
        assertThat(clicks.getLong(2)).isGreaterThan(clicks.getLong(0) / 100);
    }

    private Warehouse warehouse() throws IOException {
        spark.range(0, 10, 1, 2).write().parquet(directory + "/tables/numbers");
        return new Warehouse(spark, directory + "/tables", directory + "/output");
    }

    private static String answerOf(String rows) {
        return Answer.of(spark.sql("values " + rows));
    }
}
