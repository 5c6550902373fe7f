"""Ed25519 verification under ZIP 215. It is slow, so it runs only for signatures that OpenSSL rejects."""

import hashlib

FIELD_ORDER = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_ORDER) % FIELD_ORDER
SQRT_MINUS_ONE = pow(2, (FIELD_ORDER - 1) // 4, FIELD_ORDER)
BASE_POINT_ENCODING = b"\x58" + b"\x66" * 31

# Affine coordinates on the curve of RFC 8032, section 5.1.
Point = tuple[int, int]


def is_valid_signature(key: bytes, message: bytes, signature: bytes) -> bool:
    """Return whether s is canonical and [8][s]B = [8]R + [8][k]A."""
    response = int.from_bytes(signature[32:], "little")
    base_point, key_point, commitment = map(_decode_point, (BASE_POINT_ENCODING, key, signature[:32]))
    if len(signature) != 64 or response >= GROUP_ORDER or not (base_point and key_point and commitment):
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % GROUP_ORDER
    expected = _add_points(commitment, _multiply_point(challenge, key_point))
    return _multiply_point(8 * response, base_point) == _multiply_point(8, expected)


def _decode_point(encoding: bytes) -> Point | None:
    """Follow RFC 8032 section 5.1.3, but accept non-canonical encodings."""
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    square = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, FIELD_ORDER) % FIELD_ORDER
    root = pow(square, (FIELD_ORDER + 3) // 8, FIELD_ORDER)
    for x in (root, root * SQRT_MINUS_ONE % FIELD_ORDER):
        if x * x % FIELD_ORDER == square:
            return (x if x & 1 == sign else -x % FIELD_ORDER), y % FIELD_ORDER
    return None


def _add_points(left: Point, right: Point) -> Point:
    (x1, y1), (x2, y2) = left, right
    product = CURVE_D * x1 * x2 * y1 * y2 % FIELD_ORDER
    x = (x1 * y2 + x2 * y1) * pow(1 + product, -1, FIELD_ORDER)
    y = (y1 * y2 + x1 * x2) * pow(1 - product, -1, FIELD_ORDER)
    return x % FIELD_ORDER, y % FIELD_ORDER


def _multiply_point(scalar: int, point: Point) -> Point:
    result = (0, 1)
    for bit in f"{scalar:b}":
        result = _add_points(result, result)
        if bit == "1":
            result = _add_points(result, point)
    return result
