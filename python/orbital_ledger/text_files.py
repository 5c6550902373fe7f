"""Text files in the encodings that the command line accepts."""

import codecs
from pathlib import Path


def read_text_file(path: Path) -> str:
    """Decode UTF-8, or UTF-16 after its byte order mark, and normalize the line endings."""
    content = path.read_bytes()
    is_utf_16 = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return content.decode("utf-16" if is_utf_16 else "utf-8-sig").replace("\r\n", "\n").replace("\r", "\n")
