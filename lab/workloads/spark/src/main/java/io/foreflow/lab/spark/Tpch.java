package io.foreflow.lab.spark;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * The 22 queries of TPC-H, with the data and the query texts of Trino's generator. Money is decimal, so an answer does
 * not depend on the order in which blocks arrive. The right answer is taken to be the first one, which the lab gets in
 * its warm-up, without Foreflow.
 */
final class Tpch {
    private static final Pattern QUERY = Pattern.compile("tpch-(q\\d+)(-.*)?");
    private static final double BYTES_PER_SCALE_FACTOR = 1e9;

    private final Path directory;
    private final Map<Long, SparkSession> sessionBySize = new HashMap<>();
    private final Map<String, Object> firstAnswers = new ConcurrentHashMap<>();

    /** Keeps its tables in a directory that every executor can read. */
    Tpch(Path directory) {
        this.directory = directory;
    }

    /** The order's bytes are the size of the database, and its maps the number of files in a large table. */
    Optional<CheckedJob> job(Batch.Order order) {
        Matcher name = QUERY.matcher(order.name());
        return name.matches() ? Optional.of(new Query(order, name.group(1))) : Optional.empty();
    }

    private final class Query implements CheckedJob {
        private final Batch.Order order;
        private final String number;

        Query(Batch.Order order, String number) {
            this.order = order;
            this.number = number;
        }

        @Override
        public Object expected() {
            return firstAnswers.getOrDefault(order.name(), "an answer");
        }

        @Override
        public Object run(SparkSession spark) {
            List<Row> rows = List.of();
            try (InputStream text = TpchTable.class.getResourceAsStream("queries/" + number + ".sql")) {
                if (text == null) {
                    throw new IllegalArgumentException("TPC-H has no query " + number);
                }
                SparkSession session = sessionFor(spark, order);
                String script = new String(text.readAllBytes(), StandardCharsets.UTF_8)
                        .replaceAll("--.*", "")
                        .replaceAll("decimal '([\\d.]+)'", "$1")
                        .replace("REPLACE VIEW", "REPLACE TEMPORARY VIEW");
                for (String statement : script.strip().split(";\\s*(?=\\S)", -1)) {
                    rows = session.sql(statement).collectAsList();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            List<String> answer = rows.stream().map(Row::toString).sorted().toList();
            firstAnswers.putIfAbsent(order.name(), answer);
            return answer;
        }

        @Override
        public boolean readsEverything() {
            return false;
        }
    }

    private synchronized SparkSession sessionFor(SparkSession spark, Batch.Order order) throws IOException {
        SparkSession session = sessionBySize.get(order.bytes());
        if (session == null) {
            session = spark.newSession();
            session.conf().set("spark.sql.shuffle.partitions", order.reducers());
            Path tables = Files.createDirectories(directory.resolve("tpch-" + order.bytes()));
            for (TpchTable<?> table : TpchTable.getTables()) {
                load(session, table, order, tables);
            }
            sessionBySize.put(order.bytes(), session);
        }
        return session;
    }

    private static void load(SparkSession session, TpchTable<?> table, Batch.Order order, Path tables)
            throws IOException {
        Path text = tables.resolve(table.getTableName() + ".tbl");
        try (Writer out = Files.newBufferedWriter(text)) {
            for (TpchEntity row : table.createGenerator((double) order.bytes() / BYTES_PER_SCALE_FACTOR, 1, 1)) {
                out.append(row.toLine()).append('\n');
            }
        }
        String schema = table.getColumns().stream().map(Tpch::declare).collect(Collectors.joining(", "));
        String parquet = tables.resolve(table.getTableName()).toString();
        int files = (int) Math.min(order.maps(), 1 + 8L * order.maps() * Files.size(text) / order.bytes());
        session.read()
                .schema(schema)
                .option("sep", "|")
                .csv(text.toString())
                .repartition(files)
                .write()
                .parquet(parquet);
        session.read().parquet(parquet).createOrReplaceTempView(table.getTableName());
    }

    private static String declare(TpchColumn<?> column) {
        return column.getColumnName() + " "
                + switch (column.getType().getBase()) {
                    case INTEGER -> "INT";
                    case IDENTIFIER -> "BIGINT";
                    case DATE -> "DATE";
                    case DOUBLE -> "DECIMAL(12, 2)";
                    case VARCHAR -> "STRING";
                };
    }
}
