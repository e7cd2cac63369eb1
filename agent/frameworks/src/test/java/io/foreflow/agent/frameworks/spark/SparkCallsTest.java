package io.foreflow.agent.frameworks.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.files.InlineLookups;
import io.foreflow.agent.frameworks.yarn.YarnAdapter;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparkCallsTest implements Observer {
    private static final ExecutorId EXECUTOR = new ExecutorId("app", "1");
    private static final byte[] SECOND_BLOCK = Wire.fetch(EXECUTOR, 0, 7, false, 1);

    @TempDir
    Path disk;

    private Adapter adapter;
    private Calls calls;
    private int owner;

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {}

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {}

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {}

    @BeforeEach
    void writeOneOutput() throws IOException {
        Path directory = disk.resolve("blockmgr-a");
        write(directory, "shuffle_0_7_0.data", new byte[30]);
        write(
                directory,
                "shuffle_0_7_0.index",
                ByteBuffer.allocate(24).putLong(0).putLong(10).putLong(30).array());
        owner = (Integer) Files.getAttribute(directory, "unix:uid");
        adapter = new YarnAdapter(InlineLookups.over(disk), this);
        calls = adapter.callsOf("spark").orElseThrow();
    }

    @AfterEach
    void close() {
        adapter.close();
    }

    @Test
    void aShuffleThatHasBeenMergedIsReadFromCopies() {
        MapOutput output = resolve(OptionalInt.empty()).get(0).output();

        calls.accepted(Wire.finalizeMerge("app", 1));
        assertThat(output.isReadFromCopies()).isFalse();
        calls.accepted(Wire.finalizeMerge("app", 0));
        assertThat(output.isReadFromCopies()).isTrue();
    }

    @Test
    void aServersCallNamesItsBlocks() {
        calls.accepted(Wire.register(EXECUTOR, List.of(disk.resolve("blockmgr-a"))));

        assertThat(calls.opening(SECOND_BLOCK, OptionalInt.empty())
                        .orElseThrow()
                        .shuffle()
                        .name())
                .isEqualTo("app/0");
        assertThat(resolve(OptionalInt.empty())).extracting(Block::sizeBytes).containsExactly(20L);
    }

    @Test
    void aJobsCallCountsOnlyForItsOwnUsersFiles() {
        assertThat(resolve(OptionalInt.of(owner + 1))).isEmpty();
        assertThat(adapter.sight().unresolvedBlocks()).isOne();

        assertThat(resolve(OptionalInt.of(owner))).singleElement().matches(block -> block.output()
                .isFetchedThroughAgent());
    }

    @Test
    void anOldCallDoesNotSayThatItsApplicationIsFetching() {
        List<Block> blocks = new ArrayList<>();
        calls.opening(SECOND_BLOCK, OptionalInt.empty()).orElseThrow().recall(blocks::addAll);

        assertThat(blocks).singleElement().matches(block -> !block.output().isFetchedThroughAgent());
    }

    @ParameterizedTest
    @CsvSource({"10, 20, 1, 2, /10.0.0.7", "0, 10, 0, 1, w7/10.0.0.7", "0, 30, 0, 2, /[fd00:0:0:0:0:0:0:7]"})
    void aLineOfTheServicesLogNamesItsBlock(int offset, int length, int first, int end, String client) {
        Path directory = disk.resolve("blockmgr-a");
        Path file = new BlockPaths(1, BlockPaths.DEFAULT_SUBDIRECTORIES).resolve(directory, "shuffle_0_7_0.data");
        byte[] call = SentLines.parse(
                        "TRACE Sent result ChunkFetchSuccess[streamChunkId=StreamChunkId[streamId=1,chunkIndex=0],"
                                + "buffer=FileSegmentManagedBuffer[file=%s,offset=%d,length=%d]] to client %s:4000"
                                        .formatted(file, offset, length, client))
                .orElseThrow()
                .call()
                .getBytes(UTF_8);
        Calls lines = adapter.callsOf(SentLines.FRAMEWORK).orElseThrow();
        assertThat(lines.opening(call, OptionalInt.empty()))
                .as("nothing has said whose it is")
                .isEmpty();

        calls.accepted(Wire.register(EXECUTOR, List.of(directory)));
        List<Block> blocks = new ArrayList<>();
        lines.opening(call, OptionalInt.empty()).orElseThrow().resolve(blocks::addAll);

        assertThat(blocks).singleElement().returns(first, Block::firstPartition).returns(end, Block::endPartition);
    }

    @Test
    void whatNamesNoShuffleIsNoOpening() {
        for (byte[] call : List.of(new byte[0], Wire.open(EXECUTOR, "broadcast_1_piece0"), Wire.login("app"))) {
            assertThat(calls.opening(call, OptionalInt.empty())).isEmpty();
        }
        assertThat(adapter.callsOf("tez")).isEmpty();
    }

    private List<Block> resolve(OptionalInt user) {
        List<List<Block>> answers = new ArrayList<>();
        calls.opening(SECOND_BLOCK, user).orElseThrow().resolve(answers::add);
        assertThat(answers).hasSize(1);
        return answers.get(0);
    }

    private static void write(Path directory, String name, byte[] bytes) throws IOException {
        Path file = new BlockPaths(1, BlockPaths.DEFAULT_SUBDIRECTORIES).resolve(directory, name);
        Files.createDirectories(file.getParent());
        Files.write(file, bytes);
    }
}
