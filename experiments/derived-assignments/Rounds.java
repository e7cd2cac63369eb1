import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.controller.planner.*;
import io.foreflow.wire.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/** Times the planner's calls in processor time: java -cp CLASSPATH Rounds.java HOSTS DISKS. */
public class Rounds implements Planner.Output {
    static final int SHUFFLES = 100;
    static final int REDUCERS_PER_HOST = 4;
    static final int TRANSFERS_PER_HOST = 600;
    StandingPlan plan;

    public void publish(Advice advice) { plan = advice.hasPlan() ? advice.getPlan() : plan; }
    public void reassign(int host, Assignments assignments) {}
    public void install(int rack, Rules rules) {}

    static long nanos() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); }

    public static void main(String[] arguments) {
        int hosts = Integer.parseInt(arguments[0]), disks = Integer.parseInt(arguments[1]);
        Topology topology = Topology.uniform(hosts / 40, 40, 4, Rate.parse("10Gbit/s"), Rate.parse("33Gbit/s"), 4000);
        Planner planner = new ClusterPlanner(PlannerSettings.DEFAULT, topology);
        Rounds output = new Rounds();
        Random random = new Random(1);
        List<Integer> order = new ArrayList<>();
        for (int host = 0; host < hosts; host++) order.add(host);
        Collections.shuffle(order, random);
        Observation[] observations = new Observation[hosts];
        long demands = 0;
        for (int host : order) {
            planner.joined(new NodeId(NodeId.Role.AGENT, host), 0);
            Observation.Builder seen = Observation.newBuilder();
            for (int shuffle = 0; shuffle < SHUFFLES; shuffle++) {
                if (random.nextDouble() < 0.7) {
                    Demand.Builder demand = seen.addDemandsBuilder().setShuffle(shuffle).setName("job" + shuffle + "/0").setGangWidth(4);
                    for (int disk = 0; disk < disks; disk++) demand.addBytesByDisk(1 + random.nextInt(3_000_000 * (shuffle + 1)));
                    demands++;
                }
            }
            for (int disk = 0; disk < disks; disk++) seen.addDisksBuilder().setBytesPerSecond(140_000_000 + random.nextInt(20_000_000)).setRunBytes(random.nextInt(1 << 28));
            planner.observed(host, observations[host] = seen.build(), 0);
        }
        long began = nanos();
        for (int host : order) planner.observed(host, observations[host], 0);
        long demandNanos = (nanos() - began) / demands, announceNanos = 0;
        for (int first = 0; first < TRANSFERS_PER_HOST; first += 3) {
            Transfers[] batches = new Transfers[hosts];
            for (int host : order) {
                int reducer = random.nextInt(hosts * REDUCERS_PER_HOST);
                Transfers.Builder batch = Transfers.newBuilder().setFirstSequence(first).addShuffles(reducer % SHUFFLES);
                for (int row = 0; row < 3; row++) batch.addShuffle(0).addPartition(reducer / SHUFFLES).addDestination(reducer / REDUCERS_PER_HOST).addDisk(0).addSizeBytes(5_000_000);
                batches[host] = batch.build();
            }
            began = nanos();
            for (int host : order) planner.announced(host, batches[host], 0);
            announceNanos += nanos() - began;
        }
        long[] rounds = new long[41], views = new long[41];
        for (int i = 0; i < rounds.length; i++) {
            began = nanos();
            planner.advance(i * 2_000_000_000L, output);
            rounds[i] = nanos() - began;
            planner.view(i * 2_000_000_000L);
            views[i] = nanos() - began - rounds[i];
        }
        Arrays.sort(rounds);
        Arrays.sort(views);
        System.out.printf("%d hosts of %d disks: round %.1f ms, view %.1f ms, demand %d ns, announcement of 3 rows %d ns, plan %d bytes for %d rows%n",
                hosts, disks, rounds[20] / 1e6, views[20] / 1e6, demandNanos, announceNanos / (hosts * TRANSFERS_PER_HOST / 3),
                output.plan.getSerializedSize(), output.plan.getKeyCount() + output.plan.getLiftedPlaceCount());
    }
}
