package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;

import io.foreflow.common.history.History;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.emulator.tunnel.Duplex;
import io.foreflow.lab.fixtures.ListedOutput;
import io.foreflow.lab.protocolsim.Violation.Promise;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** The framework. A job has a map and a reducer on each host, and a reducer checks every byte and retries for ever. */
final class Jobs {
    private final World world;
    private final Timeline time;
    private final List<Block> blocks = new ArrayList<>();
    private final List<Job> running = new ArrayList<>();
    private final History history;
    private int submitted;

    Jobs(World world) {
        this.world = world;
        this.time = world.time;
        history = world.chronicle.open("jobs");
    }

    static byte[] contentOf(Block block) {
        byte[] bytes = new byte[(int) block.sizeBytes()];
        new SplittableRandom(
                        block.output().shuffle().key() + 1000 * block.output().attempt() + block.firstPartition())
                .nextBytes(bytes);
        return bytes;
    }

    Block block(int number) {
        return blocks.get(number);
    }

    boolean areDone() {
        return running.isEmpty();
    }

    List<MapOutput> outputsOn(int host) {
        return running.stream().map(job -> job.outputs.get(host)).toList();
    }

    void submit() {
        Job job = new Job(Shuffle.of("job" + submitted++, 0));
        running.add(job);
        world.agents.forEach(job::runMap);
        world.agents.forEach(agent -> time.after(time.between(MS, 200 * MS), () -> job.runReducer(agent)));
    }

    /** Has the agent announce one transfer that nobody ever fetches, so that it stays live. */
    void leaveWaiting(AgentMachine holder) {
        Shuffle shuffle = Shuffle.of("job" + submitted++, 0);
        AgentMachine reducer = world.agents.get(world.agents.size() - 1 - holder.id.index());
        holder.observe(scheduler ->
                scheduler.outputWritten(new ListedOutput(shuffle, 0, 0, 1, partition -> 10_000), time.now()));
        time.after(100 * MS, () -> reducer.observe(scheduler -> scheduler.reducerSeen(shuffle, 0, 1, time.now())));
    }

    private static List<Integer> sizes(Collection<byte[]> contents) {
        return contents.stream().map(bytes -> bytes.length).toList();
    }

    private static List<Long> checksums(Collection<byte[]> contents) {
        return contents.stream()
                .map(bytes -> {
                    CRC32C crc = new CRC32C();
                    crc.update(bytes);
                    return crc.getValue();
                })
                .toList();
    }

    private final class Job {
        final Shuffle shuffle;
        final List<MapOutput> outputs = new ArrayList<>();
        int reducersLeft = world.agents.size();

        Job(Shuffle shuffle) {
            this.shuffle = shuffle;
        }

        void runMap(AgentMachine agent) {
            int host = agent.id.index();
            MapOutput output = new ListedOutput(
                    shuffle,
                    host,
                    0,
                    world.agents.size(),
                    partition -> partition == host ? 0 : time.between(1000, 20_000));
            outputs.add(output);
            List<byte[]> written = IntStream.range(0, output.partitions())
                    .mapToObj(partition -> contentOf(new Block(output, partition, partition + 1)))
                    .toList();
            history.record(
                    "map_output",
                    "shuffle",
                    shuffle.key(),
                    "map",
                    agent.id.index(),
                    "sizes",
                    sizes(written),
                    "checksums",
                    checksums(written));
            agent.observe(scheduler -> scheduler.outputWritten(output, time.now()));
        }

        void runReducer(AgentMachine agent) {
            int partition = agent.id.index();
            agent.observe(scheduler -> scheduler.reducerSeen(shuffle, partition, partition + 1, time.now()));
            Map<Integer, byte[]> received = new LinkedHashMap<>();
            for (int map = 0; map < outputs.size(); map++) {
                int source = map;
                if (source != partition) {
                    blocks.add(new Block(outputs.get(source), partition, partition + 1));
                    Download download = new Download(agent, source, blocks.size() - 1, bytes -> {
                        received.put(source, bytes);
                        fetched(partition, source, received);
                    });
                    // Long leads keep acknowledged transfers live through several faults.
                    time.after(time.between(10 * MS, 2000 * MS), download);
                }
            }
        }

        private void fetched(int partition, int source, Map<Integer, byte[]> received) {
            world.tally.blocksVerified++;
            if (!Arrays.equals(
                    received.get(source), contentOf(new Block(outputs.get(source), partition, partition + 1)))) {
                world.promises.broken(
                        Promise.BYTES, "reducer " + partition + " of " + shuffle.name() + " got wrong bytes");
            }
            if (received.size() < outputs.size() - 1) {
                return;
            }
            history.record(
                    "fetched",
                    "shuffle",
                    shuffle.key(),
                    "partition",
                    partition,
                    "whole",
                    true,
                    "maps",
                    List.copyOf(received.keySet()),
                    "sizes",
                    sizes(received.values()),
                    "checksums",
                    checksums(received.values()));
            if (--reducersLeft == 0) {
                running.remove(this);
                world.agents.forEach(agent ->
                        agent.observe(scheduler -> scheduler.outputRemoved(outputs.get(agent.id.index()), time.now())));
            }
        }
    }

    /** Fetches one block, and starts again whenever its connection fails. */
    private final class Download implements Runnable, Duplex.Listener {
        private final AgentMachine agent;
        private final int source;
        private final int number;
        private final Consumer<byte[]> onReceived;
        private final ByteArrayOutputStream received = new ByteArrayOutputStream();
        private boolean done;

        Download(AgentMachine agent, int source, int number, Consumer<byte[]> onReceived) {
            this.agent = agent;
            this.source = source;
            this.number = number;
            this.onReceived = onReceived;
        }

        @Override
        public void run() {
            if (!agent.life.isAlive()) {
                closed();
                return;
            }
            received.reset();
            Duplex connection = agent.tunnel.open(source, 0, time.now());
            connection.start(this);
            connection.write(Unpooled.copyInt(number));
            connection.endOutput();
        }

        @Override
        public void received(ByteBuf bytes) {
            received.writeBytes(ByteBufUtil.getBytes(bytes));
            bytes.release();
        }

        @Override
        public void inputEnded() {
            done = true;
            onReceived.accept(received.toByteArray());
        }

        @Override
        public void drained() {}

        @Override
        public void closed() {
            if (!done) {
                time.after(200 * MS, this);
            }
        }
    }
}
