package io.foreflow.controller.raft.command;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.foreflow.common.JsonOption;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.net.OperatorClient;
import io.foreflow.wire.replica.Hello;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code foreflow replica list}. */
@Command(name = "list", description = "Print how each replica stands. Exits with 1 if none leads.")
final class ListCommand implements Callable<Integer> {
    /** @param role none if it does not answer */
    private record Replica(
            int replica, String address, @Nullable String role, String state) {}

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

    @Mixin
    private JsonOption json = new JsonOption();

    @Override
    public Integer call() throws JsonProcessingException {
        PrintWriter out = spec.commandLine().getOut();
        List<Hello> answers = new ArrayList<>();
        List<Replica> replicas = new ArrayList<>();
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
                String role = answer.map(hello -> hello.getStanding().getRole()).orElse(null);
                replicas.add(new Replica(replica, address.toString(), role, describe(answer) + remark));
            }
        }
        if (!json.printIfWanted(replicas)) {
            replicas.forEach(each -> out.println(each.replica() + "  " + each.address() + "  " + each.state()));
        }
        if (answers.isEmpty() && !cluster.hasCertificates()) {
            spec.commandLine().getErr().println("If the cluster uses TLS, give --certs.");
        }
        return answers.stream().anyMatch(ListCommand::leads) ? 0 : 1;
    }
}
