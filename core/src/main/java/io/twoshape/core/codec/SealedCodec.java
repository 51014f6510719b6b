package io.twoshape.core.codec;

import java.util.Map;
import java.util.TreeMap;

/** Encodes an implementation of a sealed interface as its {@link Tag} and then its components. */
final class SealedCodec implements Codec<Object> {
  private record Variant(int tag, Class<?> type, Codec<Object> codec) {}

  private final String typeName;

  /** In tag order. The frequent variants have low tags, so a linear search beats a hash table. */
  private final Variant[] variants;

  SealedCodec(Class<?> type) {
    typeName = type.getSimpleName();
    Map<Integer, Variant> variantsByTag = new TreeMap<>();
    addVariants(type, variantsByTag);
    variants = variantsByTag.values().toArray(new Variant[0]);
  }

  private void addVariants(Class<?> type, Map<Integer, Variant> variantsByTag) {
    if (type.isSealed()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        addVariants(subtype, variantsByTag);
      }
      return;
    }
    Tag tag = type.getAnnotation(Tag.class);
    if (tag == null || variantsByTag.containsKey(tag.value())) {
      throw new IllegalArgumentException(type.getName() + " needs a @Tag unique in " + typeName);
    }
    variantsByTag.put(tag.value(), new Variant(tag.value(), type, Codecs.deriveGeneric(type)));
  }

  @Override
  public void write(ByteWriter output, Object value) {
    int index = 0;
    while (variants[index].type != value.getClass()) {
      index++;
    }
    output.writeByte(variants[index].tag);
    variants[index].codec.write(output, value);
  }

  @Override
  public Object read(ByteReader input) {
    int tag = input.readByte();
    for (Variant variant : variants) {
      if (variant.tag == tag) {
        return variant.codec.read(input);
      }
    }
    throw new MalformedDataException("unknown " + typeName + " tag " + tag);
  }
}
