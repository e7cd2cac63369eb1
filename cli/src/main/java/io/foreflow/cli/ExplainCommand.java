package io.foreflow.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.type.TypeReference;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Json;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import io.foreflow.controller.watch.ShuffleStory;
import io.foreflow.lab.harness.framework.LabDirectory;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foreflow explain}. */
@Command(name = "explain", description = "Say what a job's fetches waited for, and what Foreflow did.")
final class ExplainCommand implements Callable<Integer> {
    @Parameters(paramLabel = "JOB", description = "An application's id or name, or a part of it.")
    private String job;

    @Option(
            names = "--controllers",
            paramLabel = "ADDRESS",
            split = ",",
            description = "The controllers' status ports. Default: those of the cluster that `up` started.")
    private List<Address> controllers = List.of();

    @Option(
            names = "--certs",
            paramLabel = "DIR",
            description = "Where the operator's certificate is, if the cluster uses TLS.")
    private @Nullable Path certificates;

    @Mixin
    private LabDirectory lab;

    @Override
    public Integer call() throws IOException {
        List<Address> addresses = controllers.isEmpty() ? lab.controllers() : controllers;
        if (addresses.isEmpty()) {
            throw new BadInputException("no lab cluster with controllers is up; name yours with --controllers");
        }
        Optional<Reply> answer = askLeader(addresses);
        if (answer.isEmpty()) {
            System.err.println("foreflow: no leader answers at " + addresses);
            return 1;
        }
        List<ShuffleStory> stories = Json.MAPPER.readValue(answer.get().body(), new TypeReference<>() {});
        if (stories.isEmpty()) {
            throw new BadInputException("no agent has reported a shuffle with '" + job + "' in its id or name");
        }
        stories.stream()
                .sorted(Comparator.comparingLong(story -> story.measured().firstSeenMillis()))
                .forEach(story -> System.out.println(tell(story)));
        return 0;
    }

    private Optional<Reply> askLeader(List<Address> addresses) {
        String uri = "/api/shuffles?name=" + URLEncoder.encode(job, StandardCharsets.UTF_8);
        try (StatusClient client = new StatusClient(Network.asOperator(Optional.ofNullable(certificates)))) {
            List<CompletableFuture<Reply>> replies = addresses.stream()
                    .map(address -> client.get(address, uri).exceptionally(failure -> Reply.text(503, "unreachable")))
                    .toList();
            return replies.stream()
                    .map(CompletableFuture::join)
                    .filter(reply -> reply.code() == Reply.OK)
                    .findFirst();
        }
    }

    static String tell(ShuffleStory story) {
        String title = story.application().isEmpty() ? story.name() : story.application() + " (" + story.name() + ")";
        return Stream.concat(
                        Stream.of(title + ": " + story.summary()),
                        story.explanation().stream().map(sentence -> "  " + sentence))
                .map(line -> printable(line) + System.lineSeparator())
                .collect(joining());
    }

    /** A name comes from a job's own files, and must not steer the terminal. */
    private static String printable(String name) {
        return name.replaceAll("\\p{Cc}", "?");
    }
}
