package io.twoshape.plan.operation;

import java.util.stream.Stream;

/** {@code add_index} and {@code add_constraint}. */
public final class AddObject extends SqlOperation {
  private final ObjectDeclaration declaration;

  AddObject(String kind, ObjectDeclaration declaration) {
    super(kind, declaration.position());
    this.declaration = declaration;
  }

  @Override
  public Stream<ObjectDeclaration> streamObjects() {
    return Stream.of(declaration);
  }
}
