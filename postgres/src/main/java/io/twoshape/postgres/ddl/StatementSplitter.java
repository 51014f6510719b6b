package io.twoshape.postgres.ddl;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a script at the semicolons that end its statements, as psql does. */
final class StatementSplitter {
  private static final String LETTER = "A-Za-z_\\x{80}-\\x{10FFFF}";
  private static final Pattern WORD = Pattern.compile("[%1$s][%1$s0-9$]*".formatted(LETTER));
  private static final Pattern DOLLAR_TAG =
      Pattern.compile("\\$([%1$s][%1$s0-9]*)?\\$".formatted(LETTER));
  private static final Pattern REST_OF_LINE = Pattern.compile("[^\r\n]*");

  /** They change only what psql prints, or ask for what this command does anyway. */
  private static final Pattern IGNORED_COMMAND =
      Pattern.compile(
          "\\\\(restrict|unrestrict|echo|timing|pset|set\\s+(ON_ERROR_STOP|ECHO|QUIET|VERBOSITY))(\\s[^\\\\]*)?");

  /** goose, dbmate and sql-migrate keep a migration and its reversal in one file. */
  private static final Pattern DOWN_SECTION =
      Pattern.compile("(?i)--\\s*(\\+goose down|migrate:down|\\+migrate down)\\b.*");

  private final String script;
  private final List<DdlStatement> statements = new ArrayList<>();
  private final List<String> words = new ArrayList<>();
  private int position;
  private int line = 1;
  private int statementStart = -1;
  private int statementLine;
  private int parenthesisDepth;
  private int blockDepth;
  private boolean isDownSection;

  private StatementSplitter(String script) {
    this.script = script;
  }

  static List<DdlStatement> splitScript(String script) {
    StatementSplitter splitter = new StatementSplitter(script);
    while (splitter.position < script.length()) {
      splitter.readToken();
    }
    splitter.endStatement();
    return List.copyOf(splitter.statements);
  }

  private void readToken() {
    char character = script.charAt(position);
    if (character <= ' ') {
      advanceTo(position + 1);
    } else if (script.startsWith("--", position)) {
      String comment = matchHere(REST_OF_LINE);
      isDownSection |= DOWN_SECTION.matcher(comment).matches();
      advanceTo(position + comment.length());
    } else if (script.startsWith("/*", position)) {
      advanceTo(findCommentEnd());
    } else if (character == '\\') {
      skipCommand();
    } else if (character == ';' && parenthesisDepth == 0 && blockDepth == 0) {
      endStatement();
      advanceTo(position + 1);
    } else {
      startStatement();
      advanceTo(findTokenEnd(character));
    }
  }

  private int findTokenEnd(char character) {
    String tag = character == '$' ? matchHere(DOLLAR_TAG) : "";
    String word = matchHere(WORD);
    if (!tag.isEmpty()) {
      int closingIndex = script.indexOf(tag, position + tag.length());
      if (closingIndex < 0) {
        throw new DdlFileException(line, "the quote " + tag + " is never closed");
      }
      return closingIndex + tag.length();
    } else if (character == '\'' || character == '"') {
      return findQuoteEnd(position, false);
    } else if (word.equalsIgnoreCase("E") && script.startsWith("'", position + 1)) {
      return findQuoteEnd(position + 1, true);
    } else if (!word.isEmpty()) {
      addWord(word.toUpperCase(Locale.ROOT));
      return position + word.length();
    } else if (character == '(') {
      parenthesisDepth++;
    } else if (character == ')' && parenthesisDepth > 0) {
      parenthesisDepth--;
    }
    return position + 1;
  }

  /** The body of BEGIN ATOMIC has semicolons, and ends with the END that no CASE has opened. */
  private void addWord(String word) {
    if (parenthesisDepth > 0) {
      return;
    }
    if ((word.equals("ATOMIC") && !words.isEmpty() && words.getLast().equals("BEGIN"))
        || (word.equals("CASE") && blockDepth > 0)) {
      blockDepth++;
    } else if (word.equals("END") && blockDepth > 0) {
      blockDepth--;
    }
    words.add(word);
  }

  private int findQuoteEnd(int openingIndex, boolean hasEscapes) {
    char quote = script.charAt(openingIndex);
    for (int index = openingIndex + 1; index < script.length(); index++) {
      if (hasEscapes && script.charAt(index) == '\\') {
        index++;
      } else if (script.charAt(index) == quote) {
        if (!script.startsWith(String.valueOf(quote), index + 1)) {
          return index + 1;
        }
        index++;
      }
    }
    throw new DdlFileException(line, "the quote " + quote + " is never closed");
  }

  private int findCommentEnd() {
    int depth = 0;
    for (int index = position; index < script.length(); index++) {
      if (script.startsWith("/*", index)) {
        depth++;
        index++;
      } else if (script.startsWith("*/", index)) {
        depth--;
        index++;
      }
      if (depth == 0) {
        return index + 1;
      }
    }
    throw new DdlFileException(line, "the comment is never closed");
  }

  private void skipCommand() {
    String command = matchHere(REST_OF_LINE);
    if (statementStart >= 0 || !IGNORED_COMMAND.matcher(command).matches()) {
      throw new DdlFileException(
          line,
          command.split("\\s", 2)[0] + " is a command of psql; the file must contain only SQL");
    }
    advanceTo(position + command.length());
  }

  private void startStatement() {
    if (isDownSection) {
      throw new DdlFileException(
          line, "this section undoes the migration; remove it, or move it to a file of its own");
    }
    if (statementStart < 0) {
      statementStart = position;
      statementLine = line;
    }
  }

  private void endStatement() {
    if (statementStart < 0) {
      return;
    }
    DdlStatement statement =
        new DdlStatement(
            script.substring(statementStart, position).stripTrailing(),
            statementLine,
            List.copyOf(words));
    // The lines that follow are no SQL.
    if (statement.startsWith("COPY") && (words.contains("STDIN") || words.contains("STDOUT"))) {
      throw new DdlFileException(
          statementLine,
          "COPY with STDIN or STDOUT needs psql; use INSERT, as pg_dump --inserts does");
    }
    statements.add(statement);
    words.clear();
    statementStart = -1;
  }

  /** Returns the match that starts at the current position; empty if there is none. */
  private String matchHere(Pattern pattern) {
    Matcher matcher = pattern.matcher(script).region(position, script.length());
    return matcher.lookingAt() ? matcher.group() : "";
  }

  private void advanceTo(int end) {
    line += CharMatcher.is('\n').countIn(script.subSequence(position, end));
    position = end;
  }
}
