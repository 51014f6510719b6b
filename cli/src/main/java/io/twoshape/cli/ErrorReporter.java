package io.twoshape.cli;

import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.server.ClusterException;
import io.twoshape.server.config.ConfigurationException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints a command's exception and chooses the exit status. Only a bug prints a stack trace. */
final class ErrorReporter {
  private ErrorReporter() {}

  static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    PrintWriter output = command.getErr();
    output.println("twoshape: " + error.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(error, output)) {
      command.usage(output);
    }
    return ExitStatus.BAD_INPUT;
  }

  static int reportFailure(Exception error, PrintWriter output) {
    CommandException known = translateException(error);
    if (known == null) {
      error.printStackTrace(output);
      return ExitStatus.FAILED;
    }
    output.println("twoshape: " + known.getMessage());
    return known.getExitStatus();
  }

  private static @Nullable CommandException translateException(Throwable error) {
    String message = String.valueOf(error.getMessage());
    return switch (error) {
      case CommandException known -> known;
      case UncheckedIOException wrapper ->
          translateException(Objects.requireNonNull(wrapper.getCause()));
      case InvalidInputException _, ConfigurationException _ ->
          CommandException.forBadInput(message);
      case NoSuchFileException _ ->
          CommandException.forBadInput(message + ": no such file or directory");
      case FileAlreadyExistsException _ ->
          CommandException.forBadInput(message + ": a file with this name already exists");
      case AccessDeniedException _ -> CommandException.forFailure(message + ": permission denied");
      case ClusterException _, IOException _ -> CommandException.forFailure(message);
      default -> null;
    };
  }
}
