package io.twoshape.storenode.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.protocol.SessionId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WriteIdentityTest {
  /** Release 0.2.0 stored these sessions. */
  @ParameterizedTest
  @CsvSource({
    "PUT, 825262403875651930",
    "PATCH, -5026119722151468195",
    "DELETE, 7491553319507922609",
  })
  void literalSessionIsTheReleasedOne(Mutation.Kind kind, long expectedDigest) {
    Row columns = kind == Mutation.Kind.DELETE ? Row.EMPTY : Row.of("a", 5L);
    WriteIdentity identity =
        new WriteIdentity(
            "01900000-0000-7000-8000-000000000000",
            "t",
            "v1",
            new Mutation(kind, "k", columns, Mutation.ANY_VERSION));

    assertThat(identity.deriveLiteralSession())
        .isEqualTo(new SessionId(0x019000000000L, expectedDigest));
  }
}
