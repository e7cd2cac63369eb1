package io.foreflow.agent.hooks;

import io.foreflow.hook.protocol.BlockCall;
import io.foreflow.hook.protocol.ClusterAdvice;
import io.foreflow.hook.protocol.DiskShares;
import java.util.List;
import java.util.Map;

/**
 * What {@code /api/status} says of hooks. The counts are since the agent started.
 *
 * @param directory where the agent meets them, or empty if it does not
 * @param letGo requests that hooks let go without the agent's word, by the reason
 * @param refusedStreams lists of blocks that were left to their server, because they made no sense or found no memory
 * @param unmanaged the applications whose fetches have lately stayed unmanaged
 * @param unsteeredTasks why hooks have not chosen disks for some tasks' files, in the last day
 * @param steersTasks whether tasks on this host get the hook
 * @param steeredReads blocks for which a NameNode has put another replica first
 * @param steeredReplicas new replicas for which it has drawn another host
 */
public record HookStatus(
        String directory,
        List<Server> servers,
        Map<String, Long> letGo,
        long refusedStreams,
        List<String> unmanaged,
        List<String> unsteeredTasks,
        boolean steersTasks,
        long steeredReads,
        long steeredReplicas) {
    /**
     * One hook that is connected.
     *
     * @param pid as it reports it, which in a container is not the host's
     * @param trusted if not, it is believed only about its own user's files
     * @param release of Foreflow, which the hook is of. Empty for 0.4.0 and earlier
     * @param serving each framework that it has found, with its version
     */
    public record Server(
            long pid, int uid, boolean trusted, String release, List<String> serving, List<Aside> stoodAside) {
        boolean isOfHdfs() {
            return HookStatus.isOfHdfs(
                    serving, stoodAside.stream().map(Aside::framework).toList());
        }

        /** Whether it serves that framework, or leaves it alone. */
        boolean hasFound(String framework) {
            return serving.stream().anyMatch(server -> server.startsWith(framework + " "))
                    || stoodAside.stream().anyMatch(aside -> aside.framework.equals(framework));
        }

        /** Whether it tells the agent of a shuffle server's fetches. That of a worker with no service does not. */
        boolean showsFetches() {
            return !serving.isEmpty() && !isAside() && !isOfHdfs();
        }

        /** Whether it is in a NameNode, and takes advice. */
        public boolean isNameNode() {
            return !isAside() && serving.stream().anyMatch(server -> server.startsWith(ClusterAdvice.FRAMEWORK + " "));
        }

        /** Whether it has left a framework's server alone, and found no other. */
        boolean isAside() {
            return stoodAside.stream().anyMatch(Aside::wholly)
                    && serving.stream().allMatch(server -> stoodAside.stream()
                            .anyMatch(aside -> aside.wholly && server.startsWith(aside.framework + " ")));
        }
    }

    /** Why a hook leaves a whole server alone, or else some of its connections or streams. */
    public record Aside(String framework, boolean wholly, String why) {
        public String describe() {
            return "leaves " + (wholly ? "" : "some fetches of ") + framework + " alone: " + why;
        }
    }

    /** Whether a hook that serves some frameworks and leaves others alone has found only a DataNode or a NameNode. */
    public static boolean isOfHdfs(List<String> serving, List<String> leftAlone) {
        List<String> found = serving.isEmpty() ? leftAlone : serving;
        return !found.isEmpty() && found.stream().allMatch(server -> isOfHdfs(server.split(" ", 2)[0]));
    }

    static boolean isOfHdfs(String framework) {
        return framework.equals(BlockCall.FRAMEWORK)
                || framework.equals(DiskShares.VOLUMES_FRAMEWORK)
                || framework.equals(ClusterAdvice.FRAMEWORK);
    }

    /** How many hooks tell the agent of their servers' fetches. */
    public int working() {
        return (int) servers.stream().filter(Server::showsFetches).count();
    }
}
