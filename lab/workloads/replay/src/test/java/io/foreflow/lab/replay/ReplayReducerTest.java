package io.foreflow.lab.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.contract.Message;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Workload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A reducer fed from the files that maps really wrote. */
class ReplayReducerTest {
    private static final int PARTITION = 1;
    private static final Job JOB = Workload.of(SettingsFile.parse(
                    "{cluster: {racks: 1, hosts_per_rack: 1, disks_per_host: 3},"
                            + " jobs: [{name: a, maps: 4, reducers: 3, shuffle: 4000013B, map_skew: 1}]}",
                    Scenario.class))
            .jobs()
            .get(0);

    private record Asked(long taskId, BlockSource.Receiver receiver) {}

    private final Queue<Asked> asked = new ArrayDeque<>();
    private final List<Message> results = new ArrayList<>();
    private final long[] taskIds = new long[JOB.maps()];
    private ExecutorFiles files;
    private ReplayReducer reducer;

    @BeforeEach
    void writeOutputs(@TempDir Path directory) throws IOException {
        List<Path> disks = Stream.of("a", "b", "c").map(directory::resolve).toList();
        files = new ExecutorFiles("app", 0, disks);
        for (int map = 0; map < JOB.maps(); map++) {
            int own = map;
            taskIds[map] = files.taskIdOnDisk(map, JOB.mapDisk(map));
            MapOutputFiles output = new MapOutputFiles(
                    files,
                    taskIds[map],
                    IntStream.range(0, 3).mapToLong(p -> JOB.blockBytes(own, p)).toArray());
            output.writeData(partition -> BlockContents.of(JOB.index(), own, partition));
            output.commit();
            assertThat(files.data(taskIds[map])).startsWith(disks.get(JOB.mapDisk(map)));
        }
        reducer = new ReplayReducer(
                JOB,
                PARTITION,
                2,
                map -> taskIds[map],
                (host, application, blockId, sizeBytes, receiver) ->
                        asked.add(new Asked(Long.parseLong(blockId.split("_", -1)[2]), receiver)),
                (result, receipt) -> results.add(result));
    }

    @Test
    void keepsItsFetchesOpenAndWaitsForAnUnfinishedMap() throws IOException {
        long late = taskIds[2];
        taskIds[2] = Message.Output.NONE;
        reducer.proceed();
        assertThat(asked).hasSize(2);
        while (!asked.isEmpty()) {
            answer(UnaryOperator.identity());
        }
        assertThat(results).isEmpty();

        taskIds[2] = late;
        reducer.proceed();
        answer(UnaryOperator.identity());
        long bytes = IntStream.range(0, 4)
                .mapToLong(map -> JOB.blockBytes(map, PARTITION))
                .sum();
        assertThat(results).containsExactly(new Message.Reduced(0, PARTITION, bytes));
    }

    @Test
    void aBlockThatComesTwiceIsNotTakenForAnother() throws IOException {
        reducer.proceed();
        Asked first = asked.element();
        answer(UnaryOperator.identity());
        asked.clear();
        asked.add(first);
        answer(UnaryOperator.identity());
        assertThat(results).singleElement().isInstanceOf(Message.WrongBytes.class);
    }

    @ParameterizedTest
    @MethodSource("damages")
    void noticesAnyDamage(UnaryOperator<byte[]> damage) throws IOException {
        reducer.proceed();
        answer(damage);
        assertThat(results).singleElement().isInstanceOf(Message.WrongBytes.class);
    }

    @Test
    void noticesAnotherBlockOfTheSameSize() {
        ByteBuffer block = ByteBuffer.allocate(64);
        BlockContents.of(1, 2, 3).fill(block, 0);
        assertThat(BlockContents.of(1, 2, 3).matches(block.flip())).isTrue();
        assertThat(Stream.of(BlockContents.of(0, 2, 3), BlockContents.of(1, 3, 2), BlockContents.of(1, 2, 4)))
                .noneMatch(other -> other.matches(block));
    }

    static Stream<Named<UnaryOperator<byte[]>>> damages() {
        return Stream.of(
                Named.of("a lost last byte", bytes -> Arrays.copyOf(bytes, bytes.length - 1)),
                Named.of("a changed last byte", bytes -> {
                    bytes[bytes.length - 1]++;
                    return bytes;
                }),
                Named.of("a repeated chunk", bytes -> {
                    System.arraycopy(bytes, 0, bytes, 8192, 8192);
                    return bytes;
                }));
    }

    private void answer(UnaryOperator<byte[]> damage) throws IOException {
        Asked next = asked.remove();
        LongBuffer index =
                ByteBuffer.wrap(Files.readAllBytes(files.index(next.taskId()))).asLongBuffer();
        byte[] block =
                Arrays.copyOfRange(Files.readAllBytes(files.data(next.taskId())), (int) index.get(PARTITION), (int)
                        index.get(PARTITION + 1));
        next.receiver().received(ByteBuffer.wrap(damage.apply(block)));
    }
}
