package io.twoshape.cli;

import io.twoshape.cli.bench.BenchCommand;
import io.twoshape.cli.bench.DemoCommand;
import io.twoshape.cli.check.CheckCommand;
import io.twoshape.cli.operator.ClusterCommand;
import io.twoshape.cli.operator.DdlCommand;
import io.twoshape.cli.operator.MigrateCommand;
import io.twoshape.cli.operator.NodeCommand;
import io.twoshape.cli.operator.TableCommand;
import io.twoshape.cli.plan.PlanCommand;
import io.twoshape.cli.route.HealthCheckCommand;
import io.twoshape.cli.route.RouteCommand;
import io.twoshape.cli.rows.ExportCommand;
import io.twoshape.cli.rows.ImportCommand;
import io.twoshape.cli.simulate.SimulateCommand;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.server.operator.OperatorClient;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root command. */
@Command(
    name = "twoshape",
    description = "Changes a live database's schema and moves it to another site.",
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nExit status: 0 done; 1 refused, failed or violation found; 2 bad usage or input.")
public final class TwoshapeCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ClusterCommand.class,
          NodeCommand.class,
          TableCommand.class,
          MigrateCommand.class,
          PlanCommand.class,
          DdlCommand.class,
          RouteCommand.class,
          HealthCheckCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          DemoCommand.class,
          BenchCommand.class,
          CheckCommand.class,
          SimulateCommand.class,
          CompletionCommand.class);

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The cluster directory (default: .twoshape).")
  @Nullable Path directory;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  private TwoshapeCommand() {}

  public static void main(String[] arguments) {
    Thread.ofPlatform().daemon().start(OperatorClient::preloadClasses);
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  /** Creates the parser for {@code arguments}. */
  public static CommandLine createCommandLine(String... arguments) {
    CommandLine root = new CommandLine(new TwoshapeCommand());
    for (Class<?> type : selectCommands(SUBCOMMANDS, arguments, 0)) {
      root.addSubcommand(createSubcommand(type, arguments));
    }
    root.getCommandSpec()
        .version("twoshape " + TwoshapeCommand.class.getPackage().getImplementationVersion());
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, ArgumentConverters::parseDuration)
        .registerConverter(Phase.class, text -> ArgumentConverters.parseEnum(Phase.values(), text))
        .registerConverter(Site.class, text -> ArgumentConverters.parseEnum(Site.values(), text))
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler((error, _) -> ErrorReporter.reportUsageError(error))
        .setExecutionExceptionHandler(
            (error, command, _) -> ErrorReporter.reportFailure(error, command.getErr()));
  }

  private static CommandLine createSubcommand(Class<?> type, String[] arguments) {
    CommandLine command = new CommandLine(type);
    if (!command.getCommandSpec().isAddMethodSubcommands()) {
      List<Method> methods = CommandLine.getCommandMethods(type, null);
      selectCommands(methods, arguments, 1).forEach(command::addSubcommand);
    }
    return command;
  }

  /**
   * Returns the command that {@code arguments[index]} names, or else all {@code commands}.
   * Reflecting on every command would dominate start-up.
   */
  private static <T extends AnnotatedElement> List<T> selectCommands(
      List<T> commands, String[] arguments, int index) {
    for (T command : commands) {
      if (index < arguments.length
          && command.getAnnotation(Command.class).name().equals(arguments[index])) {
        return List.of(command);
      }
    }
    return commands;
  }
}
