package io.foreflow.cli;

import com.fasterxml.jackson.core.type.TypeReference;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Json;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Size;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import io.foreflow.controller.watch.Story;
import io.foreflow.lab.harness.framework.LabDirectory;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foreflow explain}. */
@Command(name = "explain", description = "Say which disk or link held a job up, and what Foreflow did.")
final class ExplainCommand implements Callable<Integer> {
    @Parameters(paramLabel = "JOB", description = "The framework's application or job id, or a part of it.")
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
        List<Story> stories = Json.MAPPER.readValue(answer.get().body(), new TypeReference<>() {});
        if (stories.isEmpty()) {
            throw new BadInputException(
                    "the leader has seen no shuffle with '" + job + "' in its name that lasted a second");
        }
        stories.forEach(story -> System.out.println(tell(story)));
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

    static String tell(Story story) {
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "%s: %s, %s %.0f s%n",
                printable(story.name()),
                new Size(story.totalBytes()).rounded(),
                story.running() ? new Size(story.remainingBytes()).rounded() + " left after" : "took about",
                story.seconds()));
        text.append("  It was held up by\n");
        story.holdups().forEach(holdup -> line(text, holdup.seconds(), describe(holdup)));
        text.append("  Foreflow\n");
        line(text, story.firstS(), "served it ahead of every other shuffle");
        line(text, story.liftedS(), "sent its slowest reducers first, so that they would not end the night late");
        story.behind().forEach(other -> line(text, other.seconds(), "served it next after " + printable(other.name())));
        story.weakLinks().forEach(link -> line(text, link.seconds(), "steered traffic away from " + link.name()));
        return text.toString();
    }

    private static String describe(Story.Holdup holdup) {
        return switch (holdup.resource()) {
                    case DISK -> "the disk ";
                    case SENDING_HOST -> "the sending link of ";
                    case RECEIVING_HOST -> "the receiving link of ";
                    case UPLINKS -> "the uplinks of ";
                    case DOWNLINKS -> "the downlinks of ";
                    case REDUCER -> "one large reducer, ";
                }
                + holdup.where();
    }

    private static void line(StringBuilder text, double seconds, String what) {
        if (seconds > 0) {
            text.append(String.format(Locale.ROOT, "  %6.0f s  %s%n", seconds, what));
        }
    }

    /** A name comes from a job's own files, and must not steer the terminal. */
    private static String printable(String name) {
        return name.replaceAll("\\p{Cc}", "?");
    }
}
