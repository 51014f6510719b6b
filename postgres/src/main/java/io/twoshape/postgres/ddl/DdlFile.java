package io.twoshape.postgres.ddl;

import com.google.common.hash.Hashing;
import io.twoshape.postgres.ddl.DdlStatement.Kind;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** A script's statements, grouped into transactions as psql would run them. */
public final class DdlFile {
  /**
   * The statements that commit together.
   *
   * @param opening the statement that begins the transaction
   * @param isImplicit whether it is one statement outside any BEGIN
   * @param commits false if the file ends it with ROLLBACK
   * @param endIndex the number of the file's statements up to its end
   */
  record Transaction(
      String opening,
      List<DdlStatement> statements,
      boolean isImplicit,
      boolean commits,
      int endIndex) {}

  /** The name in {@code SET app.region} or {@code set_config('app.region', ...)}. */
  private static final Pattern CUSTOM_SETTING =
      Pattern.compile(
          "(?i)\\b(?:SET\\s+(?:SESSION\\s+|LOCAL\\s+)?|set_config\\s*\\(\\s*'+)(\"?\\w+\"?\\.[\\w.\"]+)");

  private final String name;
  private final List<DdlStatement> statements;
  private final boolean isSingleTransaction;

  /** The digest of each prefix of the statements, by its length. */
  private final List<String> digests = new ArrayList<>(List.of(""));

  /**
   * Throws {@link DdlFileException} if {@code content} cannot be run.
   *
   * @param name identifies the file in each database's record of what has run
   */
  public DdlFile(String name, byte[] content, boolean isSingleTransaction) {
    this.name = name;
    this.isSingleTransaction = isSingleTransaction;
    statements = StatementSplitter.splitScript(decodeText(content));
    if (statements.isEmpty()) {
      throw new DdlFileException("the file has no statement");
    }
    for (DdlStatement statement : statements) {
      requireSupported(statement);
      String text = digests.getLast() + statement.text().replace("\r\n", "\n");
      digests.add(Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString());
    }
    var _ = listTransactions(0);
  }

  public String getName() {
    return name;
  }

  public int getStatementCount() {
    return statements.size();
  }

  List<DdlStatement> getStatements() {
    return statements;
  }

  List<String> listCustomSettings() {
    return statements.stream()
        .flatMap(statement -> CUSTOM_SETTING.matcher(statement.text()).results())
        .map(match -> match.group(1).replace("\"", ""))
        .distinct()
        .toList();
  }

  /** Returns the digest of the first statements; empty if the file has fewer. */
  String getDigest(int statementCount) {
    return statementCount < digests.size() ? digests.get(statementCount) : "";
  }

  List<Transaction> listTransactions(int startIndex) {
    if (isSingleTransaction) {
      return startIndex == statements.size()
          ? List.of()
          : List.of(createTransaction("BEGIN", startIndex, statements.size(), false));
    }
    List<Transaction> transactions = new ArrayList<>();
    for (int index = startIndex; index < statements.size(); ) {
      DdlStatement first = statements.get(index);
      Transaction transaction =
          first.getKind() == Kind.BEGIN
              ? createTransaction(first.text(), index, findTransactionEnd(index), false)
              : createTransaction("BEGIN", index, index + 1, true);
      transactions.add(transaction);
      index = transaction.endIndex();
    }
    return transactions;
  }

  private Transaction createTransaction(
      String opening, int startIndex, int endIndex, boolean isImplicit) {
    return new Transaction(
        opening,
        statements.subList(startIndex, endIndex).stream()
            .filter(each -> each.getKind() == Kind.OTHER || each.getKind() == Kind.SAVEPOINT)
            .toList(),
        isImplicit,
        statements.get(endIndex - 1).getKind() != Kind.ROLLBACK,
        endIndex);
  }

  private int findTransactionEnd(int beginIndex) {
    for (int index = beginIndex; index < statements.size(); index++) {
      Kind kind = statements.get(index).getKind();
      if (kind == Kind.COMMIT || kind == Kind.ROLLBACK) {
        return index + 1;
      }
    }
    throw new DdlFileException(statements.get(beginIndex).line(), "this BEGIN has no COMMIT");
  }

  private void requireSupported(DdlStatement statement) {
    Kind kind = statement.getKind();
    List<String> words = statement.words();
    if (statement.startsWith("PREPARE", "TRANSACTION")
        || ((kind == Kind.COMMIT || kind == Kind.ROLLBACK)
            && (words.contains("PREPARED")
                || (words.contains("CHAIN") && !words.contains("NO"))))) {
      throw new DdlFileException(
          statement.line(), "a transaction must end with a plain COMMIT or ROLLBACK");
    }
    if (kind == Kind.ROLLBACK && isSingleTransaction) {
      throw new DdlFileException(statement.line(), "ROLLBACK contradicts --single-transaction");
    }
  }

  private static String decodeText(byte[] content) {
    boolean hasUtf16Mark =
        content.length >= 2
            && ((content[0] == -1 && content[1] == -2) || (content[0] == -2 && content[1] == -1));
    Charset charset = hasUtf16Mark ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8;
    try {
      String text = charset.newDecoder().decode(ByteBuffer.wrap(content)).toString();
      if (text.indexOf('\0') < 0) {
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
      }
    } catch (CharacterCodingException e) {
      // A zero byte has the same cause.
    }
    throw new DdlFileException("the file is not text in UTF-8; save it with that encoding");
  }
}
