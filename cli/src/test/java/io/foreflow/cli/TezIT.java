package io.foreflow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.lab.harness.launch.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A real Hive query that joins two tables and sums their checksums, on Tez. */
class TezIT {
    private static final int USERS = 2000;
    private static final int SEGMENTS = 5;
    private static final int EVENT_FILES = 8;
    private static final String TABLES = """
            create external table users (id int, segment int) row format delimited fields terminated by ',' location '%s';
            create external table events (id int, body string) row format delimited fields terminated by ',' location '%s';
            set hive.exec.reducers.max=6;
            set hive.exec.reducers.bytes.per.reducer=1000000;
            """;
    private static final String SHUFFLE_JOIN = "set hive.auto.convert.join=false;\n";
    private static final String QUERY = """
            select segment, sum(crc32(body)) from events join users on events.id = users.id group by segment order by segment;
            """;

    @AutoClose
    private final HookedHive hive = new HookedHive();

    private final Random random = new Random(7);
    private final long[] sums = new long[SEGMENTS];

    @Test
    void theAnswerIsRightAndItsFetchesAreManaged() throws Exception {
        Child client = hive.run(writeTables() + SHUFFLE_JOIN + QUERY);

        assertRight(client, 1);
        long fetchedBytes = Pattern.compile(" to (?:MEMORY|DISK), csize=(\\d+)")
                .matcher(hive.logs())
                .results()
                .mapToLong(block -> Long.parseLong(block.group(1)))
                .sum();
        assertThat(fetchedBytes).isPositive();
        assertThat(total("/served_bytes")).isGreaterThan(fetchedBytes * 9 / 10);
        assertThat(hive.logs()).contains("} to DISK_DIRECT, csize=", "TaskRunnerResult for attempt_");
    }

    /** Its queries take turns at whole partitions, ranges of them, pipelined spills and a broadcast. */
    @Test
    @Tag("long")
    void killingAndPausingAgentsFailsNoFetch() throws Exception {
        String round = SHUFFLE_JOIN + QUERY
                + with(
                        "hive.tez.auto.reducer.parallelism",
                        "set hive.exec.reducers.bytes.per.reducer=12000000;\n" + QUERY)
                + "set hive.exec.reducers.bytes.per.reducer=1000000;\n"
                + with("tez.runtime.pipelined-shuffle.enabled", QUERY)
                + with("hive.auto.convert.join", QUERY);
        Child client = hive.run(writeTables() + round.repeat(10));
        long caught = 0;
        for (int faults = 0; client.isAlive(); ) {
            Child agent = hive.agents.get(random.nextInt(HookedHive.HOSTS));
            if (hive.status(agent).path("held_requests").asInt() == 0) {
                Thread.sleep(5);
            } else if (faults++ % 2 == 0) {
                Child.signal("STOP", agent.family());
                Thread.sleep(300 + random.nextInt(2000));
                Child.signal("CONT", agent.family());
            } else {
                caught += total("/hook/let_go/lease");
                agent.kill();
                agent.restart();
            }
        }

        assertRight(client, 40);
        String logs = hive.logs();
        assertThat(List.of("Reducing auto parallelism", "_\\d{5}_0, \\d, 0} to ", "UnorderedKVInput"))
                .as("signs of ranges, spills and a broadcast")
                .allMatch(sign -> Pattern.compile(sign).matcher(logs).find());
        assertThat(caught).as("held requests that a pause caught").isPositive();
    }

    private static String with(String setting, String statements) {
        return "set " + setting + "=true;\n" + statements + "set " + setting + "=false;\n";
    }

    private void assertRight(Child client, int queries) throws Exception {
        assertThat(client.process().waitFor()).as(client.readLog()).isZero();
        List<String> answer = IntStream.range(0, SEGMENTS)
                .mapToObj(segment -> segment + "\t" + sums[segment])
                .toList();
        assertThat(hive.rows())
                .isEqualTo(Collections.nCopies(queries, answer).stream()
                        .flatMap(List::stream)
                        .toList());
        assertThat(hive.logs().lines())
                .noneMatch(Pattern.compile("NUM_FAILED_SHUFFLE_INPUTS=[1-9]|FETCH_FAILURE|Failed to shuffle")
                        .asPredicate());
    }

    private long total(String pointer) {
        return hive.agents.stream()
                .mapToLong(agent -> hive.status(agent).at(pointer).asLong())
                .sum();
    }

    private String writeTables() throws IOException {
        Path users = hive.sandbox.directory("users");
        Path events = hive.sandbox.directory("events");
        Files.write(
                users.resolve("0"),
                IntStream.range(0, USERS)
                        .mapToObj(id -> id + "," + id % SEGMENTS)
                        .toList());
        for (int file = 0; file < EVENT_FILES; file++) {
            List<String> rows = new ArrayList<>();
            for (int row = 0; row < USERS; row++) {
                int user = random.nextInt(1 + random.nextInt(USERS));
                byte[] bytes = new byte[random.nextInt(100, 1000)];
                random.nextBytes(bytes);
                String body = HexFormat.of().formatHex(bytes);
                CRC32 checksum = new CRC32();
                checksum.update(body.getBytes(UTF_8));
                sums[user % SEGMENTS] += checksum.getValue();
                rows.add(user + "," + body);
            }
            Files.write(events.resolve(Integer.toString(file)), rows);
        }
        return TABLES.formatted(users, events);
    }
}
