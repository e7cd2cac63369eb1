import io.foreflow.common.history.History;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Reports;
import io.foreflow.common.settings.Rate;
import io.foreflow.controller.ledger.Books;
import io.foreflow.controller.planner.ClusterPlanner;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.protocol.Packing;
import io.foreflow.wire.Change;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Report;
import io.foreflow.wire.Transfers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * What the ledger's thread and the planning thread spend on each block, and what they keep of it, with 10,000 hosts. Arguments:
 * the blocks in one map output, and how many blocks stay live.
 */
public class Scale {
    static final int HOSTS = 10_000;
    static final int ENDINGS_PER_REPORT = 16;
    static final Topology TOPOLOGY =
            Topology.uniform(250, 40, 4, Rate.parse("10Gbit/s"), Rate.parse("40Gbit/s"), 4000);

    interface Work {
        void run() throws Exception;
    }

    static final SplittableRandom random = new SplittableRandom(1);
    static final Map<String, long[]> costs = new TreeMap<>();
    static final Books books = new Books(History.NONE);
    static ClusterPlanner planner = new ClusterPlanner(PlannerSettings.DEFAULT, TOPOLOGY);
    static List<LongArrayList> live = new ArrayList<>();

    public static void main(String[] arguments) throws Exception {
        int width = Integer.parseInt(arguments[0]);
        int kept = Integer.parseInt(arguments[1]) / HOSTS;
        for (int host = 0; host < HOSTS; host++) {
            books.apply(Change.newBuilder().setHost(host).setJoined(true).build());
            live.add(new LongArrayList());
        }
        int shuffles = (kept + 1024) / width;
        for (int shuffle = 0; shuffle < shuffles; shuffle++) {
            write(shuffle, width);
            long key = shuffle;
            time("planner, reducers", HOSTS * width, () -> startReducers(key, width));
            while (live.get(0).size() >= kept + ENDINGS_PER_REPORT) {
                endSome();
            }
        }
        live = null;
        long both = heap();
        planner = new ClusterPlanner(PlannerSettings.DEFAULT, TOPOLOGY);
        long ledger = heap();
        time("planner, new term", books.size(), () -> {
            for (int shuffle = 0; shuffle < shuffles; shuffle++) {
                startReducers(shuffle, width);
            }
            books.snapshot().forEach((host, book) -> book.transfers().all().forEach(rows -> planner.announced(host, rows, 0)));
        });
        long[] stored = {0};
        time("snapshot", books.size(), () -> books.snapshot()
                .forEach((host, book) -> stored[0] += book.toStored(host).getSerializedSize()));
        costs.forEach((name, cost) -> System.out.printf("%s %d ns; ", name, cost[0] / cost[1]));
        System.out.printf(
                "%n%,d blocks: ledger %d MB, planner %d MB, snapshot %d MB%n",
                books.size(), ledger / 1_000_000, (both - ledger) / 1_000_000, stored[0] / 1_000_000);
    }

    static void startReducers(long shuffle, int width) {
        for (int partition = 0; partition < width; partition++) {
            planner.readBy(shuffle, partition, random.nextInt(HOSTS), 0);
        }
    }

    static void write(int shuffle, int width) throws Exception {
        List<Transfers> outputs = new ArrayList<>();
        List<Report.Builder> reports = new ArrayList<>();
        for (int host = 0; host < HOSTS; host++) {
            Transfers.Builder output =
                    Transfers.newBuilder().setFirstSequence((long) shuffle * width).addShuffles(shuffle);
            for (int partition = 0; partition < width; partition++) {
                output.addShuffle(0).addPartition(partition).addDestination(Reports.UNBOUND).addDisk(host % 4);
                output.addSizeBytes(2_000_000 + (long) (15e6 * Math.exp(random.nextGaussian())));
                live.get(host).add(output.getFirstSequence() + partition);
            }
            outputs.add(output.build());
            reports.add(Report.newBuilder().addTransfers(Packing.pack(outputs.get(host)).toByteString()));
        }
        enter("ledger, outputs", HOSTS * width, reports);
        time("planner, outputs", HOSTS * width, () -> {
            for (int host = 0; host < HOSTS; host++) {
                planner.announced(host, outputs.get(host), 0);
            }
        });
    }

    static void endSome() throws Exception {
        List<Endings> endings = new ArrayList<>();
        for (LongArrayList sequences : live) {
            Endings.Builder ended = Endings.newBuilder();
            for (int i = 0; i < ENDINGS_PER_REPORT; i++) {
                ended.addSequence(sequences.set(random.nextInt(sequences.size()), sequences.topLong()));
                sequences.popLong();
            }
            endings.add(ended.build());
        }
        enter("ledger, endings", HOSTS * ENDINGS_PER_REPORT, endings.stream().map(each -> Report.newBuilder().addEndings(each)).toList());
        time("planner, endings", HOSTS * ENDINGS_PER_REPORT, () -> {
            for (int host = 0; host < HOSTS; host++) {
                planner.ended(host, endings.get(host), 0);
            }
        });
    }

    static void enter(String name, long blocks, List<Report.Builder> reports) throws Exception {
        List<Change> changes = new ArrayList<>();
        for (int host = 0; host < HOSTS; host++) {
            changes.add(Change.newBuilder().setHost(host).setReport(reports.get(host).build().toByteString()).build());
        }
        time(name, blocks, () -> {
            for (Change change : changes) {
                books.apply(change);
            }
        });
    }

    static void time(String name, long blocks, Work work) throws Exception {
        long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        long[] cost = costs.computeIfAbsent(name, key -> new long[2]);
        cost[0] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
        cost[1] += blocks;
    }

    static long heap() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
