package io.twoshape.cli.operator;

import io.twoshape.cli.DirectoryOption;
import io.twoshape.orchestrator.api.Command.CreateTables;
import io.twoshape.plan.input.TextFiles;
import io.twoshape.server.http.EpochView;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code twoshape table}. */
@Command(
    name = "table",
    description = "Create and list tables.",
    synopsisSubcommandLabel = "COMMAND")
public final class TableCommand {
  @Mixin DirectoryOption directory;

  @Command(name = "create", description = "Add the tables of SCHEMA to a running cluster.")
  void createTables(
      @Parameters(paramLabel = "SCHEMA", description = "The schema file.") Path schemaFile) {
    CreateTables command = new CreateTables(schemaFile.toString(), TextFiles.read(schemaFile));
    new ControlSession(directory.getPath()).runCommand(command);
  }

  @Command(name = "list", description = "List the tables and their shapes.")
  void listTables() {
    TextTable text = new TextTable().addRow("TABLE", "KEY", "READABLE", "WRITABLE", "DEFAULT READ");
    for (EpochView.TableView table :
        new ControlSession(directory.getPath()).getClient().getEpoch().tables()) {
      text.addRow(
          table.name(),
          table.key(),
          String.join(", ", table.readableShapes()),
          String.join(", ", table.writableShapes()),
          table.defaultReadShape());
    }
    System.out.print(text);
  }
}
