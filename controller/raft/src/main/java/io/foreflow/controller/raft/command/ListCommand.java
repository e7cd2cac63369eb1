package io.foreflow.controller.raft.command;

import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.net.OperatorClient;
import io.foreflow.wire.replica.Hello;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code foreflow replica list}. */
@Command(name = "list", description = "Print how each replica stands. Exits with 1 if none leads.")
final class ListCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    static String describe(Optional<Hello> answer) {
        return answer.map(Hello::getStanding)
                .map(standing -> standing.getRole() + ", term " + standing.getTerm() + ", applied "
                        + standing.getAppliedIndex()
                        + (standing.getAwaitedCount() > 0 ? ", waiting for " + standing.getAwaitedList() : ""))
                .orElse("no answer");
    }

    static boolean leads(Hello answer) {
        return answer.getStanding().getRole().equals("leader");
    }

    @Override
    public Integer call() {
        PrintWriter out = spec.commandLine().getOut();
        List<Hello> answers = new ArrayList<>();
        try (OperatorClient client = cluster.connect()) {
            for (int place = 0; place < cluster.peers().size(); place++) {
                Address address = cluster.peers().get(place);
                StringBuilder remark = new StringBuilder();
                Optional<Hello> answer = client.ask(address, why -> remark.append(": " + why));
                int replica = answer.map(Hello::getReplica).orElse(place);
                if (replica != place) {
                    remark.append(" (--peers has it in place " + place + ")");
                }
                answer.ifPresent(answers::add);
                out.println(replica + "  " + address + "  " + describe(answer) + remark);
            }
        }
        if (answers.isEmpty() && !cluster.hasCertificates()) {
            spec.commandLine().getErr().println("If the cluster uses TLS, give --certs.");
        }
        return answers.stream().anyMatch(ListCommand::leads) ? 0 : 1;
    }
}
