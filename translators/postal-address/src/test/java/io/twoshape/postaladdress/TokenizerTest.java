package io.twoshape.postaladdress;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import java.nio.charset.StandardCharsets;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.NumericChars;
import net.jqwik.api.constraints.StringLength;

class TokenizerTest {
  @Property(seed = "1")
  void blocksGiveTheResultsOfSingleCharacters(
      @ForAll @NumericChars @StringLength(max = 18) String digits,
      @ForAll @Chars({'a', 'z', 'A', 'Z', 'm', '0', '9'}) @StringLength(min = 1, max = 18)
          String suffix) {
    String word = digits + suffix;
    Tokens tokens =
        Tokenizer.tokenize(ByteSlice.of((word + ", 1").getBytes(StandardCharsets.UTF_8)), 3);

    assertThat(tokens.getLength(0)).isEqualTo(word.length());
    assertThat(tokens.hashPhrase(0, 1)).isEqualTo(WordHash.hashPhrase(word));
    assertThat(tokens.hasClass(0, TokenClass.WORD)).isEqualTo(word.matches("\\D+"));
    assertThat(tokens.countLeadingDigits(0)).isEqualTo(word.replaceFirst("\\D.*", "").length());
    assertThat(tokens.hasClass(1, TokenClass.DELIMITED)).isTrue();
  }
}
