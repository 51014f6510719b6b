package io.twoshape.orchestrator;

import com.google.common.base.CharMatcher;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks the texts of a request that the history stores and the node's log prints. */
final class CommandRequestValidator {
  private static final int NAME_LENGTH_MAX = 256;
  private static final int FILE_NAME_LENGTH_MAX = 1024;

  private CommandRequestValidator() {}

  static Optional<String> findProblem(CommandRequest request) {
    return checkText("id", request.id(), NAME_LENGTH_MAX)
        .or(() -> checkOperator(request.operator()))
        .or(() -> checkCommand(request.command()));
  }

  static Optional<String> checkOperator(String operator) {
    return checkText("operator", operator, NAME_LENGTH_MAX);
  }

  private static Optional<String> checkCommand(Command command) {
    return switch (command) {
      case Command.Cancel cancel -> checkText("request_id", cancel.requestId(), NAME_LENGTH_MAX);
      case Command.Discard discard -> checkText("table", discard.table(), NAME_LENGTH_MAX);
      case Command.Cleanup cleanup -> checkText("table", cleanup.table(), NAME_LENGTH_MAX);
      case Command.PlanChange change ->
          checkText("file_name", change.fileName(), FILE_NAME_LENGTH_MAX);
      case Command.CreateTables create ->
          checkText("file_name", create.fileName(), FILE_NAME_LENGTH_MAX);
      default -> Optional.empty();
    };
  }

  private static Optional<String> checkText(String field, @Nullable String text, int lengthMax) {
    if (text != null && text.length() > lengthMax) {
      return Optional.of(field + " exceeds " + lengthMax + " characters");
    }
    return text != null && CharMatcher.javaIsoControl().matchesAnyOf(text)
        ? Optional.of(field + " has a control character")
        : Optional.empty();
  }
}
