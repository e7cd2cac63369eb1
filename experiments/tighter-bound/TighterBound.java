import io.foreflow.lab.scenario.*;
import java.nio.file.Path;
import java.util.*;
import java.util.stream.IntStream;

/** A lower bound on a night that lets no disk read a job before it can have started, or later than its successors allow. */
public class TighterBound {
    record Work(double earliest, double seconds, double tail) {}

    public static void main(String[] files) {
        for (String file : files) {
            Scenario scenario = Scenario.read(Path.of(file));
            System.out.printf("%s: %.0f s, tighter %.0f s%n", scenario.name(), Bound.of(scenario).seconds(), bound(scenario));
        }
    }

    static double bound(Scenario scenario) {
        Cluster cluster = scenario.cluster();
        List<Job> jobs = Workload.of(scenario).jobs();
        if (scenario.framework().slowstart() < 1 || jobs.stream().anyMatch(job -> job.after().stream().anyMatch(at -> at > job.index()))) {
            throw new IllegalArgumentException("needs a slowstart of 1, and each job after those that it waits for");
        }
        int count = jobs.size();
        double[] start = new double[count], length = new double[count], reduce = new double[count], after = new double[count];
        for (Job job : jobs) {
            int at = job.index();
            start[at] = job.submitNanos() / 1e9;
            job.after().forEach(other -> start[at] = Math.max(start[at], start[other] + length[other]));
            reduce[at] = IntStream.range(0, job.reducers()).mapToLong(job::reduceNanos).min().orElseThrow() / 1e9;
            length[at] = firstMap(job) + new JobLoad(cluster, job).bottleneckSeconds() + reduce[at];
        }
        Map<Integer, List<Work>> disks = new HashMap<>();
        for (int at = count - 1; at >= 0; at--) {
            Job job = jobs.get(at);
            for (int other : job.after()) {
                after[other] = Math.max(after[other], length[at] + after[at]);
            }
            Map<Integer, Double> own = new HashMap<>();
            for (int map = 0; map < job.maps(); map++) {
                int disk = job.mapHost(map) * cluster.disksPerHost() + job.mapDisk(map);
                own.merge(disk, job.outputBytes(map) / cluster.disk().bytesPerSecond(1), Double::sum);
            }
            double earliest = start[at] + firstMap(job), tail = reduce[at] + after[at];
            own.forEach((disk, seconds) -> disks.computeIfAbsent(disk, key -> new ArrayList<>()).add(new Work(earliest, seconds, tail)));
        }
        double bound = Bound.of(scenario).seconds();
        for (List<Work> works : disks.values()) {
            works.sort(Comparator.comparingDouble(work -> -work.tail));
            for (Work first : works) {
                double end = first.earliest;
                for (Work work : works) {
                    if (work.earliest >= first.earliest) {
                        end += work.seconds;
                        bound = Math.max(bound, end + work.tail);
                    }
                }
            }
        }
        return bound;
    }

    static double firstMap(Job job) {
        return IntStream.range(0, job.maps()).mapToLong(job::mapNanos).min().orElseThrow() / 1e9;
    }
}
