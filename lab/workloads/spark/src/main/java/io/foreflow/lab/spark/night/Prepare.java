package io.foreflow.lab.spark.night;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.Serializable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.spark.rdd.PartitionPruningRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import scala.Function1;

/**
 * What a night needs beforehand, worked out by Spark in one process, with no HDFS, no shuffle service and no network.
 *
 * <ul>
 *   <li>{@code tables DIRECTORY SCALE SHARE SHARES} makes one of so many shares of the tables' files.
 *   <li>{@code answers TABLES OUTPUT} takes a JSON list of jobs, each after those that it reads, and prints their answers.
 *   <li>{@code rehearse DIRECTORY SQL} runs one query on tiny tables, so that its classes can be archived.
 * </ul>
 */
public final class Prepare {
    private Prepare() {}

    public static void main(String[] args) throws IOException {
        SparkSession spark = SparkSession.builder().getOrCreate();
        if (args[0].equals("tables")) {
            makeTables(
                    spark, args[1], Double.parseDouble(args[2]), Integer.parseInt(args[3]), Integer.parseInt(args[4]));
        } else if (args[0].equals("rehearse")) {
            Map<String, Dataset<Row>> tables = Tables.make(spark, 0.01);
            for (String name : List.of("web_sales", "web_returns", "profiles")) {
                Objects.requireNonNull(tables.get(name)).write().parquet(args[1] + "/tables/" + name);
            }
            Warehouse warehouse = new Warehouse(spark, args[1] + "/tables", args[1] + "/output");
            answers(warehouse, new NightJob("rehearsal", args[2], List.of(), true, Map.of()));
        } else {
            ObjectMapper json = new ObjectMapper();
            NightJob[] jobs = json.readValue(System.in, NightJob[].class);
            System.out.println(json.writeValueAsString(answers(new Warehouse(spark, args[1], args[2]), jobs)));
        }
        spark.stop();
    }

    static void makeTables(SparkSession spark, String directory, double scale, int share, int shares) {
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            Tables.make(spark, scale).entrySet().stream()
                    .map(table -> CompletableFuture.runAsync(
                            () -> write(table.getKey(), table.getValue(), directory, share, shares), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            threads.shutdown();
        }
    }

    /** Each partition is a file, and only those of the share are made. */
    static void write(String name, Dataset<Row> table, String directory, int share, int shares) {
        Function1<Object, Object> isOwn = (Function1<Object, Object> & Serializable)
                file -> Math.floorMod((Integer) file + name.hashCode(), shares) == share;
        RDD<Row> wanted = PartitionPruningRDD.create(table.rdd(), isOwn);
        if (wanted.getNumPartitions() > 0) {
            table.sparkSession().createDataFrame(wanted, table.schema()).write().parquet(directory + "/" + name);
        }
    }

    static Map<String, String> answers(Warehouse warehouse, NightJob... jobs) {
        ExecutorService threads = Executors.newFixedThreadPool(6);
        try {
            Map<String, CompletableFuture<String>> running = new LinkedHashMap<>();
            for (NightJob job : jobs) {
                CompletableFuture<?>[] before =
                        job.reads().stream().map(running::get).toArray(CompletableFuture[]::new);
                running.put(
                        job.name(),
                        CompletableFuture.allOf(before)
                                .thenApplyAsync(ready -> warehouse.run(job), threads)
                                .thenApply(Supplier::get));
            }
            Map<String, String> answers = new LinkedHashMap<>();
            running.forEach((name, answer) -> answers.put(name, answer.join()));
            return answers;
        } finally {
            threads.shutdown();
        }
    }
}
