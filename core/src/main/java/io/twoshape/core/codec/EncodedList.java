package io.twoshape.core.codec;

import java.util.AbstractList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list whose elements are already encoded, so that encoding it is one array copy. They
 * are decoded on first use.
 */
public final class EncodedList<E> extends AbstractList<E> {
  private final Codec<E> elementCodec;
  private final int size;
  private final ByteSlice content;
  private volatile @Nullable List<E> decoded;

  /** {@code content} must hold {@code size} values in the derived format of {@code elementType}. */
  public EncodedList(Class<E> elementType, int size, ByteSlice content) {
    elementCodec = Codecs.derive(elementType);
    this.size = size;
    this.content = content;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public E get(int index) {
    List<E> elements = decoded;
    if (elements == null) {
      ByteReader input = content.createReader();
      elements = Stream.generate(() -> elementCodec.read(input)).limit(size).toList();
      decoded = elements;
    }
    return elements.get(index);
  }

  void writeElements(ByteWriter output) {
    output.writeRaw(content.getArray(), content.getOffset(), content.getLength());
  }
}
