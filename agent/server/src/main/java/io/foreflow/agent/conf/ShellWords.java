package io.foreflow.agent.conf;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits a shell script into commands and their words, with quotes removed. It expands nothing. */
final class ShellWords {
    /** @param literal false if the shell would put something else in its place */
    record Word(String text, boolean literal) {}

    /** @param chained whether it runs only if another does, or in a shell of its own */
    record Command(int line, List<Word> words, boolean chained) {}

    private static final String SINGLE = "'[^']*+'";
    private static final String BACKTICKS = "`[^`]*+`";
    private static final String DOUBLE = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
    private static final Pattern TOKEN = Pattern.compile(
            "(?<space>[ \\t]++)|(?<end>&&|\\|\\||[;\\n&|()])|(?<quoted>" + SINGLE + "|" + DOUBLE + ")|(?<escape>\\\\.)"
                    + "|(?<expansion>" + BACKTICKS + "|\\$\\{[^}]*+}|[$~{<>])|(?<plain>[^'\"`])",
            Pattern.DOTALL);
    private static final Pattern ESCAPE_IN_QUOTES = Pattern.compile("\\\\(?:([$`\"\\\\])|\\n)");

    private final List<Command> commands = new ArrayList<>();
    private final List<Word> words = new ArrayList<>();
    private @Nullable StringBuilder word;
    private boolean literal = true;
    private boolean chained;
    private int parentheses;
    private int line = 1;
    private int firstLine = 1;

    private ShellWords() {}

    /** From a quote that is never closed, the rest is one word that is not literal. */
    static List<Command> split(String script) {
        ShellWords splitter = new ShellWords();
        Matcher token = TOKEN.matcher(script);
        for (int at = 0; at < script.length(); ) {
            if (splitter.word == null && script.charAt(at) == '#') {
                at = (script + "\n").indexOf('\n', at);
            } else if (token.region(at, script.length()).lookingAt()) {
                splitter.take(token);
                at = token.end();
            } else {
                splitter.append(script.substring(at), false);
                at = script.length();
            }
        }
        splitter.endCommand(";");
        return splitter.commands;
    }

    private void take(Matcher token) {
        String text = token.group();
        if (token.group("space") != null) {
            endWord();
        } else if (token.group("end") != null) {
            endCommand(text);
        } else if (token.group("quoted") != null) {
            String inner = text.substring(1, text.length() - 1);
            if (text.startsWith("'")) {
                append(inner, true);
            } else {
                Matcher escapes = ESCAPE_IN_QUOTES.matcher(inner);
                append(escapes.replaceAll("$1"), !escapes.replaceAll("").matches("(?s).*[$`].*"));
            }
        } else if (token.group("escape") == null) {
            append(text, token.group("plain") != null);
        } else if (!text.equals("\\\n")) {
            append(text.substring(1), true);
        }
        line += (int) text.chars().filter(character -> character == '\n').count();
    }

    private void append(String text, boolean isLiteral) {
        if (word == null) {
            word = new StringBuilder();
            firstLine = words.isEmpty() ? line : firstLine;
        }
        word.append(text);
        literal &= isLiteral;
    }

    private void endWord() {
        if (word != null) {
            words.add(new Word(word.toString(), literal));
        }
        word = null;
        literal = true;
    }

    private void endCommand(String separator) {
        endWord();
        boolean plainEnd = separator.equals(";") || separator.equals("\n");
        boolean continues = separator.equals("&&") || separator.equals("||") || separator.equals("|");
        if (!words.isEmpty()) {
            boolean apart = !plainEnd && !separator.equals("&&") && !separator.equals("||");
            commands.add(new Command(firstLine, List.copyOf(words), chained || apart || parentheses > 0));
            chained = false;
        }
        chained |= continues;
        // The patterns of a "case" close parentheses that never opened.
        parentheses = Math.max(0, parentheses + (separator.equals("(") ? 1 : separator.equals(")") ? -1 : 0));
        words.clear();
    }
}
