package io.foreflow.agent.conf;

import io.foreflow.agent.conf.ShellWords.Command;
import io.foreflow.agent.conf.ShellWords.Word;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The variables that a script such as {@code spark-env.sh} sets. It is not a shell: it understands an assignment of
 * plain text that always runs, and casts doubt on any variable that something else may set.
 */
public final class ShellVariables {
    private static final Pattern ASSIGNMENT = Pattern.compile("(\\w+)(\\+?)=(.*)", Pattern.DOTALL);
    private static final Pattern MENTION = Pattern.compile("(?<![\\w$])(\\w+)(?:(?:\\[.*?])?[:+]?=|$)");
    private static final Pattern REFERENCE = Pattern.compile("\\$(?:(\\w+)|\\{(\\w+)})");
    private static final Set<String> DECLARING = Set.of("export", "readonly", "declare", "typeset");
    private static final Set<String> OPENING = Set.of("if", "case", "for", "while", "until", "select", "{");
    private static final Set<String> CLOSING = Set.of("fi", "esac", "done", "}");
    private static final Set<String> JOINING =
            Set.of("then", "else", "elif", "do", "!", "command", "builtin", "time", "-p");

    /** An argument of which the shell has yet to work out which variable it names. */
    private static final Pattern COMPUTED_NAME = Pattern.compile("[^=<>]*[$`{]");

    private static final Set<String> NAMING = Set.of("export", "readonly", "declare", "typeset", "unset", "read");

    private final Path file;
    private final Map<String, Value> values = new HashMap<>();
    private final Set<String> readOnly = new HashSet<>();
    /** Stands for every variable that has not been set since another script was run. */
    private Optional<Value> others = Optional.empty();

    private int depth;
    /** Why no later line can be trusted, or empty. */
    private String lost = "";

    public ShellVariables(Path file, String script) {
        this.file = file;
        ShellWords.split(script.replace("\r\n", "\n")).forEach(this::read);
    }

    Optional<Value> get(String name) {
        return Optional.ofNullable(values.get(name)).or(() -> others);
    }

    /** It may be in doubt, and then serves only to find options in. */
    public String textOf(String name) {
        return get(name).map(Value::text).orElse("");
    }

    public boolean mayBeReadOnly(String name) {
        return readOnly.contains(name);
    }

    /** Those whose values are in no doubt. */
    Map<String, String> certain() {
        return values.entrySet().stream()
                .filter(variable -> variable.getValue().doubt().isEmpty())
                .collect(Collectors.toMap(
                        Map.Entry::getKey, variable -> variable.getValue().text()));
    }

    private void read(Command command) {
        String where = file + ":" + command.line();
        List<Word> words = withoutKeywords(command.words());
        if (words.isEmpty()) {
            return;
        }
        String doubt = command.chained() || depth > 0 ? "depends on a condition or a command" : lost;
        String name = words.get(0).text();
        if (NAMING.contains(name) && arguments(words).anyMatch(ShellVariables::hasComputedName)) {
            doubtAll(where, "may be set by what this line expands to");
        } else if (DECLARING.contains(name)
                || words.stream()
                        .allMatch(word -> ASSIGNMENT.matcher(word.text()).matches())) {
            words.forEach(word -> assign(word, where, doubt));
        } else if (name.equals("unset") && doubt.isEmpty()) {
            words.forEach(word -> values.remove(word.text()));
        } else if (words.stream()
                .dropWhile(word -> word.text().contains("="))
                .limit(1)
                .anyMatch(ShellVariables::runsScript)) {
            doubtAll(where, "may be set by the script that this line runs");
        } else if (!name.equals("echo")) {
            words.stream()
                    .flatMap(word -> MENTION.matcher(word.text()).results())
                    .forEach(mention -> values.put(mention.group(1), new Value("", where, "is set by a command")));
        }
        if (name.equals("readonly")
                || (DECLARING.contains(name)
                        && arguments(words).anyMatch(word -> word.text().matches("-\\w*r\\w*")))) {
            arguments(words).forEach(word -> readOnly.add(word.text().split("=", 2)[0]));
        }
        if (name.equals("return") || name.equals("exit")) {
            lost = "follows a '" + name + "'";
        } else if (words.stream()
                .anyMatch(word -> !word.literal() && word.text().matches("(?s)[^<]*<<[^<]*"))) {
            lost = "follows a here-document";
        }
    }

    private void doubtAll(String where, String doubt) {
        values.replaceAll((key, value) -> new Value(value.text(), where, doubt));
        others = Optional.of(new Value("", where, doubt));
    }

    /** Those before any redirection. */
    private static Stream<Word> arguments(List<Word> words) {
        return words.stream()
                .skip(1)
                .takeWhile(word -> word.literal() || !word.text().matches("(?s)\\d*[<>].*"));
    }

    private static boolean hasComputedName(Word word) {
        return !word.literal() && COMPUTED_NAME.matcher(word.text()).lookingAt();
    }

    private static boolean runsScript(Word word) {
        return Set.of("source", ".", "eval").contains(word.text());
    }

    private List<Word> withoutKeywords(List<Word> words) {
        int first = words.size() > 2 && words.get(0).text().equals("function") ? 2 : 0;
        for (; first < words.size(); first++) {
            String text = words.get(first).text();
            if (OPENING.contains(text)) {
                depth++;
            } else if (CLOSING.contains(text)) {
                depth = Math.max(0, depth - 1);
            } else if (!JOINING.contains(text)) {
                break;
            }
        }
        return words.subList(first, words.size());
    }

    /** Fills in the other variables whose values are certain. The result stays in doubt, and serves only to find options in. */
    private String expand(String text, String assigned) {
        return REFERENCE.matcher(text).replaceAll(reference -> {
            String name = Objects.requireNonNullElse(reference.group(1), reference.group(2));
            return Matcher.quoteReplacement(get(name)
                    .filter(value -> value.doubt().isEmpty() && !name.equals(assigned))
                    .map(Value::text)
                    .orElse(reference.group()));
        });
    }

    private void assign(Word word, String where, String doubt) {
        Matcher assignment = ASSIGNMENT.matcher(word.text());
        if (assignment.matches()) {
            boolean plain = word.literal() && assignment.group(2).isEmpty();
            String name = assignment.group(1);
            // Options are usually added a line at a time.
            boolean adds = !assignment.group(2).isEmpty()
                    || (!plain && assignment.group(3).matches("(?s).*\\$\\{?" + name + "\\b.*"));
            Optional<Value> before = get(name).filter(value -> adds);
            String text = plain ? assignment.group(3) : expand(assignment.group(3), name);
            values.put(
                    name,
                    new Value(
                            before.map(value -> value.text() + " ").orElse("") + text,
                            where,
                            plain ? doubt : "depends on a variable or an expansion",
                            before.map(value -> value.certain() + " ").orElse("") + (doubt.isEmpty() ? text : "")));
        }
    }
}
