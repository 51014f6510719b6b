package io.twoshape.core.codec;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.V17;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * Generates the class that encodes a record's components in order. Unlike a reflective codec, it
 * boxes nothing, and the JIT can inline its calls (journal/data-path.md).
 */
final class RecordCodecGenerator {
  private static final String OBJECT = Type.getInternalName(Object.class);
  private static final String CODEC = Type.getInternalName(Codec.class);
  private static final String WRITER = Type.getInternalName(ByteWriter.class);
  private static final String READER = Type.getInternalName(ByteReader.class);
  private static final String CODEC_DESCRIPTOR = Type.getDescriptor(Codec.class);
  private static final String WRITE_DESCRIPTOR =
      describeMethod(void.class, ByteWriter.class, Object.class);
  private static final String READ_DESCRIPTOR = describeMethod(Object.class, ByteReader.class);

  /** The methods of {@link ByteWriter} and {@link ByteReader} for one primitive type. */
  private record Primitive(String writeMethod, String readMethod) {}

  private static final Map<Class<?>, Primitive> PRIMITIVES =
      Map.of(
          boolean.class, new Primitive("writeBoolean", "readBoolean"),
          int.class, new Primitive("writeVarInt", "readVarInt"),
          long.class, new Primitive("writeVarLong", "readVarLong"),
          double.class, new Primitive("writeDouble", "readDouble"));

  /** Makes class names unique, since two threads may generate the same codec at once. */
  private static final AtomicInteger CLASS_COUNT = new AtomicInteger();

  private final Class<?> type;
  private final RecordComponent[] components;
  private final String recordName;
  private final String className;
  private final ClassWriter classWriter = new ClassWriter(ClassWriter.COMPUTE_FRAMES);

  RecordCodecGenerator(Class<?> type) {
    if (Modifier.isPrivate(type.getModifiers())) {
      throw new IllegalArgumentException("record " + type.getName() + " must not be private");
    }
    this.type = type;
    components = type.getRecordComponents();
    recordName = Type.getInternalName(type);
    className = recordName + "$$Codec" + CLASS_COUNT.incrementAndGet();
    // In the generated initializer, an unsupported type would be a linkage error.
    Arrays.stream(components).forEach(Codecs::deriveComponent);
  }

  Codec<?> generateCodec() {
    classWriter.visit(V17, ACC_PUBLIC | ACC_FINAL, className, null, OBJECT, new String[] {CODEC});
    emitConstructor();
    emitInitializer();
    emitWrite();
    emitRead();
    try {
      Class<?> codecClass =
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineClass(classWriter.toByteArray());
      return (Codec<?>) codecClass.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access record " + type.getName(), e);
    }
  }

  private void emitConstructor() {
    MethodVisitor code = beginMethod("<init>", describeMethod(void.class));
    code.visitVarInsn(ALOAD, 0);
    code.visitMethodInsn(INVOKESPECIAL, OBJECT, "<init>", describeMethod(void.class), false);
    endMethod(code, RETURN);
  }

  /** Stores the components' codecs in constants, through which the JIT makes no virtual call. */
  private void emitInitializer() {
    MethodVisitor code =
        classWriter.visitMethod(ACC_STATIC, "<clinit>", describeMethod(void.class), null, null);
    code.visitCode();
    for (int index = 0; index < components.length; index++) {
      if (!PRIMITIVES.containsKey(components[index].getType())) {
        String name = components[index].getName();
        classWriter.visitField(
            ACC_PRIVATE | ACC_STATIC | ACC_FINAL, name, CODEC_DESCRIPTOR, null, null);
        code.visitLdcInsn(Type.getType(type));
        code.visitLdcInsn(index);
        code.visitMethodInsn(
            INVOKESTATIC,
            Type.getInternalName(Codecs.class),
            "deriveComponent",
            describeMethod(Codec.class, Class.class, int.class),
            false);
        code.visitFieldInsn(PUTSTATIC, className, name, CODEC_DESCRIPTOR);
      }
    }
    endMethod(code, RETURN);
  }

  private void emitWrite() {
    MethodVisitor code = beginMethod("write", WRITE_DESCRIPTOR);
    for (RecordComponent component : components) {
      Primitive primitive = PRIMITIVES.get(component.getType());
      if (primitive == null) {
        emitCodecLoad(code, component);
      }
      code.visitVarInsn(ALOAD, 1);
      code.visitVarInsn(ALOAD, 2);
      code.visitTypeInsn(CHECKCAST, recordName);
      code.visitMethodInsn(
          INVOKEVIRTUAL,
          recordName,
          component.getName(),
          describeMethod(component.getType()),
          false);
      if (primitive == null) {
        code.visitMethodInsn(INVOKEINTERFACE, CODEC, "write", WRITE_DESCRIPTOR, true);
      } else {
        String descriptor = describeMethod(void.class, component.getType());
        code.visitMethodInsn(INVOKEVIRTUAL, WRITER, primitive.writeMethod, descriptor, false);
      }
    }
    endMethod(code, RETURN);
  }

  private void emitRead() {
    MethodVisitor code = beginMethod("read", READ_DESCRIPTOR);
    Label tryStart = new Label();
    Label handler = new Label();
    code.visitTryCatchBlock(
        tryStart, handler, handler, Type.getInternalName(RuntimeException.class));
    code.visitTypeInsn(NEW, recordName);
    code.visitInsn(DUP);
    Class<?>[] parameterTypes = new Class<?>[components.length];
    for (int i = 0; i < components.length; i++) {
      parameterTypes[i] = components[i].getType();
      emitComponentRead(code, components[i]);
    }
    code.visitLabel(tryStart);
    code.visitMethodInsn(
        INVOKESPECIAL, recordName, "<init>", describeMethod(void.class, parameterTypes), false);
    code.visitInsn(ARETURN);

    code.visitLabel(handler);
    code.visitLdcInsn(type.getName());
    code.visitMethodInsn(
        INVOKESTATIC,
        Type.getInternalName(MalformedDataException.class),
        "fromConstructorFailure",
        describeMethod(MalformedDataException.class, RuntimeException.class, String.class),
        false);
    endMethod(code, ATHROW);
  }

  private void emitComponentRead(MethodVisitor code, RecordComponent component) {
    Primitive primitive = PRIMITIVES.get(component.getType());
    if (primitive == null) {
      emitCodecLoad(code, component);
      emitInputLoad(code, component);
      code.visitMethodInsn(INVOKEINTERFACE, CODEC, "read", READ_DESCRIPTOR, true);
      code.visitTypeInsn(CHECKCAST, Type.getInternalName(component.getType()));
    } else {
      emitInputLoad(code, component);
      code.visitMethodInsn(
          INVOKEVIRTUAL, READER, primitive.readMethod, describeMethod(component.getType()), false);
    }
  }

  private static void emitInputLoad(MethodVisitor code, RecordComponent component) {
    code.visitVarInsn(ALOAD, 1);
    Since since = component.getAnnotation(Since.class);
    if (since != null) {
      code.visitLdcInsn(since.value());
      code.visitMethodInsn(
          INVOKEVIRTUAL, READER, "selectInput", describeMethod(ByteReader.class, int.class), false);
    }
  }

  private void emitCodecLoad(MethodVisitor code, RecordComponent component) {
    code.visitFieldInsn(GETSTATIC, className, component.getName(), CODEC_DESCRIPTOR);
  }

  private MethodVisitor beginMethod(String name, String descriptor) {
    return classWriter.visitMethod(ACC_PUBLIC, name, descriptor, null, null);
  }

  private static void endMethod(MethodVisitor code, int lastOpcode) {
    code.visitInsn(lastOpcode);
    code.visitMaxs(0, 0);
  }

  private static String describeMethod(Class<?> returnType, Class<?>... parameterTypes) {
    return MethodType.methodType(returnType, parameterTypes).toMethodDescriptorString();
  }
}
