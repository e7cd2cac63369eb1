package io.foreflow.agent.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import io.foreflow.agent.measure.Observation;
import io.foreflow.common.Json;
import io.foreflow.common.JsonOption;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code foreflow verdict}. */
@Command(name = "verdict", description = "Say from what agents measured in observe mode whether Foreflow can help.")
public final class VerdictCommand implements Callable<Integer> {
    /** @param hosts what each agent has measured, by its host's name */
    private record Report(List<String> sentences, Map<String, Observation.Summary> hosts) {}

    @Mixin
    private Targets targets;

    @Mixin
    private JsonOption json = new JsonOption();

    @Override
    public Integer call() throws InterruptedException, JsonProcessingException {
        try (StatusClient client = targets.newClient()) {
            List<RemoteAgent> agents = targets.resolve(client);
            List<RemoteAgent.Answer> answers = RemoteAgent.askEach(agents, agent -> agent.ask("/api/verdict"));
            Map<String, Observation.Summary> byHost = new LinkedHashMap<>();
            for (int i = 0; i < agents.size(); i++) {
                RemoteAgent.Answer answer = answers.get(i);
                if (answer.page().isObject()) {
                    byHost.put(
                            agents.get(i).name(),
                            Json.readAnswer(answer.page().toString(), new TypeReference<Observation.Summary>() {}));
                } else {
                    String why = answer.failure()
                            .map(failure -> "no answer (" + failure + ")")
                            .orElse("it measures nothing");
                    agents.get(i).report(Reply.text(503, why + ", so it is left out"));
                }
            }
            Report report = new Report(Verdict.of(byHost), byHost);
            if (!json.printIfWanted(report)) {
                report.sentences().forEach(System.out::println);
            }
            return byHost.size() == agents.size() ? 0 : 1;
        }
    }
}
