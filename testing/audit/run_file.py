"""Decompresses the values of a run file, following docs/internals/storage-formats.md."""

import io

GROUPS_CODE = 247
MAGIC = b"2SYM"


def read_varint(stream):
    value = shift = 0
    while byte := stream.read(1):
        value |= (byte[0] & 0x7F) << shift
        shift += 7
        if byte[0] < 0x80 or shift > 28:
            break
    return value


def read_table(stream):
    """Returns the alphabet and the symbols, both padded so that any index is valid."""
    alphabet = stream.read(read_varint(stream))
    symbols = [stream.read(read_varint(stream)) for _ in range(min(read_varint(stream), GROUPS_CODE))]
    return alphabet + bytes(64), symbols + [b""] * GROUPS_CODE


def decode_value(codes, alphabet, symbols):
    stream, value = io.BytesIO(codes), bytearray()
    while code := stream.read(1):
        if code[0] < GROUPS_CODE:
            value += symbols[code[0]]
        elif code[0] > GROUPS_CODE:
            value += stream.read(code[0] - GROUPS_CODE)
        else:
            groups = stream.read(6 * int.from_bytes(stream.read(1), "little"))
            bits = int.from_bytes(groups, "little")
            value += bytes(alphabet[bits >> shift & 63] for shift in range(0, 8 * len(groups), 6))
    return value


def decode_compressed_values(content):
    """Yields each compressed value. An unfinished section takes its predecessor's table."""
    stream, pending, table = io.BytesIO(content), [], read_table(io.BytesIO())
    while stream.read(4):
        prefix_length, suffix_length, length, saved_bytes = (read_varint(stream) for _ in range(4))
        stream.read(suffix_length)
        stored = stream.read(max(0, length - 1 - saved_bytes))
        if saved_bytes:
            pending.append(stored)
        elif prefix_length + suffix_length == 0 and MAGIC in stored:
            table = read_table(io.BytesIO(stored.partition(MAGIC)[2]))
            yield from (decode_value(codes, *table) for codes in pending)
            pending = []
    yield from (decode_value(codes, *table) for codes in pending)
