"""RFC 6962 hashing, inclusion proofs and compact ranges."""

import hashlib
from collections.abc import Iterator
from typing import Any

from .errors import require
from .schemas import HASH

EMPTY_ROOT = hashlib.sha256().digest()

# A perfect subtree: its number of leaves and its hash.
Subtree = tuple[int, bytes]


def hash_leaf(leaf: bytes) -> bytes:
    return hashlib.sha256(b"\0" + leaf).digest()


def hash_children(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\1" + left + right).digest()


def verify_inclusion(leaf_hash: bytes, index: int, tree_size: int, path: list[str], root: str) -> None:
    """Follow RFC 9162 section 2.1.3.2."""
    require(type(index) is int, f"index {index!r} is not an integer")
    require(0 <= index < tree_size, f"index {index} is not below tree_size {tree_size}")
    node, last_node, node_hash = index, tree_size - 1, leaf_hash
    for sibling in map(HASH.encode, path):
        require(last_node != 0, "inclusion proof is too long")
        if node & 1 or node == last_node:
            node_hash = hash_children(sibling, node_hash)
            while node and not node & 1:
                node, last_node = node >> 1, last_node >> 1
        else:
            node_hash = hash_children(node_hash, sibling)
        node, last_node = node >> 1, last_node >> 1
    require(last_node == 0 and node_hash == HASH.encode(root), "inclusion proof does not lead to the root")


def compute_root(subtrees: list[Subtree]) -> bytes:
    """Return the root of the tree that consists of the aligned, consecutive subtrees."""
    frontier: list[Subtree] = []
    for size, node_hash in subtrees:
        while frontier and frontier[-1][0] == size:
            size, node_hash = 2 * size, hash_children(frontier.pop()[1], node_hash)
        frontier.append((size, node_hash))
    root = frontier.pop()[1] if frontier else EMPTY_ROOT
    for _, left in reversed(frontier):
        root = hash_children(left, root)
    return root


def compute_prefix_root(proof: dict[str, Any], prefix_size: int, tree: dict[str, Any]) -> str:
    """Return the root that the checkpoint `tree` had at prefix_size."""
    prefix = _read_range(proof["prefix"], 0, prefix_size)
    suffix = _read_range(proof["suffix"], prefix_size, tree["size"])
    require(compute_root(prefix + suffix) == HASH.encode(tree["root"]), "prefix proof does not lead to the root")
    return compute_root(prefix).hex()


def _read_range(compact_range: dict[str, Any], start: int, end: int) -> list[Subtree]:
    require((compact_range["start"], compact_range["end"]) == (start, end), f"range is not {start}..{end}")
    require(start <= end, f"range {start}..{end} is invalid")
    return list(zip(_list_subtree_sizes(start, end), map(HASH.encode, compact_range["hashes"]), strict=True))


def _list_subtree_sizes(start: int, end: int) -> Iterator[int]:
    while start < end:
        size = 1 << (end - start).bit_length() - 1
        size = min(size, start & -start or size)
        yield size
        start += size
