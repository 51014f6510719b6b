package io.twoshape.simulator;

import io.twoshape.plan.spi.Translator;
import io.twoshape.postaladdress.PostalAddressTranslator;
import java.util.List;

/** The address translator with two bugs: it throws on one address, and gets every city wrong. */
public final class FaultyTranslator implements Translator {
  static final String FAILING_ADDRESS = "13 Failing Rd";

  private final Translator delegate = new PostalAddressTranslator();

  @Override
  public String getName() {
    return "faulty";
  }

  @Override
  public int getVersion() {
    return 1;
  }

  @Override
  public List<String> getFieldNames() {
    return delegate.getFieldNames();
  }

  @Override
  public String[] split(String text) {
    if (text.equals(FAILING_ADDRESS)) {
      throw new IllegalStateException("planted translator bug");
    }
    String[] fields = delegate.split(text);
    if (fields != null) {
      fields[getFieldNames().indexOf("city")] = "Wrong City";
    }
    return fields;
  }

  @Override
  public String join(String[] fields) {
    return delegate.join(fields);
  }
}
