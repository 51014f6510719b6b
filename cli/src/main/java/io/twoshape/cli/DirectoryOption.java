package io.twoshape.cli;

import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.driver.RowSource;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A mixin that gives a command the value of {@code --dir}, wherever on the command line it is. */
@Command
public final class DirectoryOption {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  public Path getPath() {
    return Objects.requireNonNullElse(getRoot().directory, Path.of(".twoshape"));
  }

  /** Connects to the database of the cluster in this directory. */
  public RowSource openRowSource() {
    ClusterDirectory directory = ClusterDirectory.open(getPath());
    return DriverProvider.loadProvider(directory.getConfig()).openRowSource(directory);
  }

  public boolean isSpecified() {
    return getRoot().directory != null;
  }

  private TwoshapeCommand getRoot() {
    return (TwoshapeCommand) Objects.requireNonNull(command).root().userObject();
  }
}
