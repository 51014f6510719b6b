package io.twoshape.postaladdress;

import static io.twoshape.postaladdress.TokenClass.BOX;
import static io.twoshape.postaladdress.TokenClass.DELIMITED;
import static io.twoshape.postaladdress.TokenClass.GENERAL_DELIVERY;
import static io.twoshape.postaladdress.TokenClass.PHRASE_START;
import static io.twoshape.postaladdress.TokenClass.RURAL_ROUTE;
import static io.twoshape.postaladdress.TokenClass.STATION;
import static io.twoshape.postaladdress.TokenClass.UNIT;

/** Recognizes delivery lines without a street: "PO Box 7", "RR 2 Box 15", "General Delivery". */
final class BoxGrammar {
  private static final long FIRST_TOKEN_CLASSES =
      TokenClass.combineMasks(RURAL_ROUTE, UNIT, BOX, GENERAL_DELIVERY, PHRASE_START);

  private BoxGrammar() {}

  /** Returns the end of such a line at the start of the text, or 0. */
  static int skipBox(Tokens tokens) {
    if (tokens.countLeadingDigits(0) > 0 && !tokens.hasAnyClass(0, FIRST_TOKEN_CLASSES)) {
      return 0; // Most texts start with a house number.
    }
    int routeEnd = skipRuralRoute(tokens, 0);
    // Military mail has the form "Unit 2050 Box 4190".
    int boxStart = routeEnd > 0 ? routeEnd : skipNumbered(tokens, 0, UNIT);
    int end = skipNumbered(tokens, boxStart, BOX);
    if (end == boxStart || (boxStart > routeEnd && tokens.hasClass(boxStart, DELIMITED))) {
      return routeEnd > 0 ? routeEnd : tokens.skipPhrase(0, GENERAL_DELIVERY);
    }
    return tokens.hasClass(end, STATION) && !tokens.hasClass(end + 1, DELIMITED) ? end + 2 : end;
  }

  /** Skips all parts of a route such as "RR 1 Site 4 Comp 9". */
  private static int skipRuralRoute(Tokens tokens, int start) {
    int end = skipNumbered(tokens, start, RURAL_ROUTE);
    return end == start ? start : skipRuralRoute(tokens, end);
  }

  private static int skipNumbered(Tokens tokens, int start, TokenClass designator) {
    if (tokens.isJoinedToNumber(start, designator)) {
      return start + 1;
    }
    int identifierStart = tokens.skipPhrase(start, designator);
    int end = identifierStart > start ? UnitGrammar.skipIdentifier(tokens, identifierStart) : start;
    return end > identifierStart ? end : start;
  }
}
