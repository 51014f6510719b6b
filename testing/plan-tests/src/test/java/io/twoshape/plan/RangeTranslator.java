package io.twoshape.plan;

import io.twoshape.plan.spi.Translator;
import java.util.List;
import java.util.Objects;

/**
 * A user's translator, which splits "low..high" and has a defect for text that contains "defect".
 * It drops outer spaces, which mean nothing, and "#remark", which is a loss.
 */
public final class RangeTranslator implements Translator {
  @Override
  public String getName() {
    return "range";
  }

  @Override
  public int getVersion() {
    return 7;
  }

  @Override
  public List<String> getFieldNames() {
    return List.of("low", "high");
  }

  @Override
  public String[] split(String text) {
    if (text.contains("defect")) {
      throw new IllegalStateException(text);
    }
    return text.contains("..") ? text.strip().replace("#remark", "").split("\\.\\.", 2) : null;
  }

  @Override
  public boolean isEquivalent(String text, String joinedText) {
    return text.strip().equals(joinedText);
  }

  @Override
  public String join(String[] fields) {
    return Objects.toString(fields[0], "") + ".." + Objects.toString(fields[1], "");
  }
}
