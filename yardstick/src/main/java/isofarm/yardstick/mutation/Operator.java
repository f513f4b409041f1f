package isofarm.yardstick.mutation;

import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** A change of one instruction that keeps the method's stack map frames valid. */
public enum Operator {
  /** Negates a conditional jump. */
  NEGATE,
  /** Always takes a conditional jump. */
  ALWAYS,
  /** Never takes a conditional jump. */
  NEVER,
  /** Removes a field assignment, or a call whose result is unused. */
  DROP,
  /** Returns null for a reference, and flips the lowest bit of a boolean or an integer. */
  RETURN,
  /**
   * In the instruction's method, removes {@code synchronized} and makes compare-and-set
   * unconditional.
   */
  UNLOCK;

  public boolean acceptsInstruction(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return switch (this) {
      case NEGATE, ALWAYS, NEVER -> instruction instanceof JumpInsnNode && opcode != Opcodes.GOTO;
      case DROP ->
          opcode == Opcodes.PUTFIELD
              || (instruction instanceof MethodInsnNode call
                  && !call.name.equals("<init>")
                  && (call.desc.endsWith("V") || call.getNext().getOpcode() == Opcodes.POP));
      case UNLOCK -> opcode >= 0;
      case RETURN -> opcode == Opcodes.IRETURN || opcode == Opcodes.ARETURN;
    };
  }

  /** Returns the code that replaces {@code instruction}. It needs one more stack slot at most. */
  InsnList buildReplacement(AbstractInsnNode instruction) {
    return switch (this) {
      case UNLOCK ->
          instruction instanceof MethodInsnNode call
              ? dropComparison(call)
              : buildCode(Opcodes.POP);
      case NEGATE -> negateJump((JumpInsnNode) instruction);
      case ALWAYS -> replaceCondition((JumpInsnNode) instruction, Opcodes.ICONST_1);
      case NEVER -> replaceCondition((JumpInsnNode) instruction, Opcodes.ICONST_0);
      case DROP ->
          instruction instanceof FieldInsnNode field
              ? buildCode(choosePop(Type.getType(field.desc)), Opcodes.POP)
              : dropCall((MethodInsnNode) instruction);
      case RETURN ->
          instruction.getOpcode() == Opcodes.IRETURN
              ? buildCode(Opcodes.ICONST_1, Opcodes.IXOR, Opcodes.IRETURN)
              : buildCode(Opcodes.POP, Opcodes.ACONST_NULL, Opcodes.ARETURN);
    };
  }

  static boolean isSynchronization(AbstractInsnNode instruction) {
    return instruction.getOpcode() == Opcodes.MONITORENTER
        || instruction.getOpcode() == Opcodes.MONITOREXIT
        || (instruction instanceof MethodInsnNode call
            && call.owner.endsWith("/AtomicReference")
            && call.name.equals("compareAndSet"));
  }

  private static InsnList dropComparison(MethodInsnNode call) {
    InsnList code = buildCode(Opcodes.SWAP, Opcodes.POP);
    code.add(new MethodInsnNode(Opcodes.INVOKEVIRTUAL, call.owner, "set", "(Ljava/lang/Object;)V"));
    code.add(new InsnNode(Opcodes.ICONST_1));
    return code;
  }

  private static InsnList negateJump(JumpInsnNode jump) {
    // Opposite conditions are adjacent opcodes, in pairs that start at IFEQ and at IFNULL.
    int base = jump.getOpcode() >= Opcodes.IFNULL ? Opcodes.IFNULL : Opcodes.IFEQ;
    InsnList code = buildCode();
    code.add(new JumpInsnNode(base + ((jump.getOpcode() - base) ^ 1), jump.label));
    return code;
  }

  private static InsnList replaceCondition(JumpInsnNode jump, int constantOpcode) {
    boolean hasTwoOperands =
        jump.getOpcode() >= Opcodes.IF_ICMPEQ && jump.getOpcode() <= Opcodes.IF_ACMPNE;
    InsnList code = buildCode(hasTwoOperands ? Opcodes.POP2 : Opcodes.POP, constantOpcode);
    code.add(new JumpInsnNode(Opcodes.IFNE, jump.label));
    return code;
  }

  private static InsnList dropCall(MethodInsnNode call) {
    InsnList code = call.getOpcode() == Opcodes.INVOKESTATIC ? buildCode() : buildCode(Opcodes.POP);
    for (Type argument : Type.getArgumentTypes(call.desc)) {
      code.insert(new InsnNode(choosePop(argument)));
    }
    if (!call.desc.endsWith("V")) {
      code.add(new InsnNode(Opcodes.ICONST_0)); // The operand of the POP that follows the call.
    }
    return code;
  }

  private static int choosePop(Type type) {
    return type.getSize() == 2 ? Opcodes.POP2 : Opcodes.POP;
  }

  private static InsnList buildCode(int... opcodes) {
    var code = new InsnList();
    for (int opcode : opcodes) {
      code.add(new InsnNode(opcode));
    }
    return code;
  }
}
