package io.twoshape.postgres.routing;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A temporary value of one setting in one PgBouncer process. A successful RELOAD also ends it. */
final class SettingOverride {
  private final PoolerConsole console;
  private final String name;
  private final String value;
  private @Nullable String originalValue;

  SettingOverride(PoolerConsole console, String name, String value) {
    this.console = console;
    this.name = name;
    this.value = value;
  }

  /** {@code settings} are the process's current ones. */
  void applyValue(Map<String, String> settings) {
    String currentValue = settings.getOrDefault(name, value);
    if (!currentValue.equals(value)) {
      originalValue = currentValue;
      console.writeSetting(name, value);
    }
  }

  void restoreValue() {
    if (originalValue != null && console.readSetting(name).equals(value)) {
      console.writeSetting(name, originalValue);
    }
    originalValue = null;
  }
}
