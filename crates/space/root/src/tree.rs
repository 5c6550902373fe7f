//! The final head and the valid blocks that descend from it.

use crate::{
    Parent, Position, SignedBlock,
    block::{BlockKey, get_block_key},
    quota::WindowUsage,
};
use orbital_protocol::*;
use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// A valid block that is not final.
#[derive(Clone)]
pub(crate) struct Node {
    pub id: BlockId,
    pub header: BlockHeader,
    pub state: RootState,
    pub signed: Arc<SignedBlock>,
    pub arrival: MissionTime,
}

impl Node {
    pub fn get_key(&self) -> BlockKey {
        get_block_key(&self.id.hash)
    }

    pub fn as_parent(&self) -> Parent<'_> {
        Parent { id: self.id, header: &self.header, state: &self.state }
    }
}

#[derive(Clone)]
pub(crate) struct BlockTree {
    snapshot: Arc<RootSnapshot>,
    /// The final head as a parent. See [`Parent::from_snapshot`].
    root: BlockId,
    nodes: BTreeMap<BlockKey, Arc<Node>>,
    /// The blocks from the root's child to the tip.
    tip_chain: Vec<Arc<Node>>,
    /// The usage of `tip_chain`.
    tip_usage: WindowUsage,
}

impl BlockTree {
    pub fn new(snapshot: Arc<RootSnapshot>) -> Self {
        Self {
            root: Parent::from_snapshot(&snapshot).id,
            tip_usage: WindowUsage::new(&snapshot.state),
            snapshot,
            nodes: BTreeMap::new(),
            tip_chain: Vec::new(),
        }
    }

    pub fn get_snapshot(&self) -> &Arc<RootSnapshot> {
        &self.snapshot
    }

    pub fn get_root(&self) -> Parent<'_> {
        Parent { id: self.root, header: &self.snapshot.head.header, state: &self.snapshot.state }
    }

    /// Returns the block that this node votes for, forwards and extends.
    pub fn get_tip(&self) -> Parent<'_> {
        self.tip_chain.last().map_or_else(|| self.get_root(), |node| node.as_parent())
    }

    pub fn get_tip_chain(&self) -> &[Arc<Node>] {
        &self.tip_chain
    }

    pub fn get_tip_usage(&self) -> &WindowUsage {
        &self.tip_usage
    }

    /// Returns the usage of the chain that ends in the block with `hash`.
    pub fn compute_usage(&self, hash: &Hash) -> Cow<'_, WindowUsage> {
        if *hash == self.get_tip().id.hash {
            return Cow::Borrowed(&self.tip_usage);
        }
        Cow::Owned(self.sum_usage(self.list_ancestry(hash).collect::<Vec<_>>().into_iter().rev()))
    }

    pub fn get_node(&self, hash: &Hash) -> Option<&Arc<Node>> {
        self.nodes.get(&get_block_key(hash)).filter(|node| node.id.hash == *hash)
    }

    /// Unlike a look-up by hash, this also checks the epoch, view and height, which a signer may misstate.
    pub fn contains_block(&self, id: &BlockId) -> bool {
        self.get_node(&id.hash).is_some_and(|node| node.id == *id)
    }

    pub fn get_parent(&self, hash: &Hash) -> Option<Parent<'_>> {
        if *hash == self.root.hash { Some(self.get_root()) } else { self.get_node(hash).map(|node| node.as_parent()) }
    }

    pub fn find_parent_by_key(&self, key: BlockKey) -> Option<Parent<'_>> {
        if key == get_block_key(&self.root.hash) {
            Some(self.get_root())
        } else {
            Some(self.nodes.get(&key)?.as_parent())
        }
    }

    pub fn list_nodes(&self) -> impl ExactSizeIterator<Item = &Arc<Node>> {
        self.nodes.values()
    }

    /// Lists the block with `hash` and its ancestors above the root, from the highest down.
    pub fn list_ancestry(&self, hash: &Hash) -> impl Iterator<Item = &Arc<Node>> + use<'_> {
        std::iter::successors(self.get_node(hash), |node| self.get_node(&node.header.parent_hash))
    }

    /// Returns whether `block` is `ancestor` or descends from it. Both are in the tree, or are its root.
    pub fn is_ancestor(&self, ancestor: &BlockId, block: &BlockId) -> bool {
        if *ancestor == self.root {
            return true;
        }
        if self.is_on_tip_chain(block) {
            return ancestor.height <= block.height && self.is_on_tip_chain(ancestor);
        }
        let mut ancestry = self.list_ancestry(&block.hash);
        ancestry.find(|node| node.id.height <= ancestor.height).is_some_and(|node| node.id == *ancestor)
    }

    /// Returns whether no chain holds both blocks.
    pub fn is_conflict(&self, left: &BlockId, right: &BlockId) -> bool {
        !self.is_ancestor(left, right) && !self.is_ancestor(right, left)
    }

    /// Returns the parent of a block above the root.
    pub fn get_parent_id(&self, block: &BlockId) -> Option<BlockId> {
        Some(self.get_parent(&self.get_node(&block.hash)?.header.parent_hash)?.id)
    }

    /// Returns whether some block is not on the tip's chain.
    pub fn has_branches(&self) -> bool {
        self.nodes.len() > self.tip_chain.len()
    }

    pub fn is_on_tip_chain(&self, id: &BlockId) -> bool {
        let index = id.height.checked_sub(self.root.height + 1).and_then(|index| usize::try_from(index).ok());
        *id == self.root || index.and_then(|index| self.tip_chain.get(index)).is_some_and(|node| node.id == *id)
    }

    /// Adds a block whose parent is in the tree. Returns whether it extends the tip, which it then becomes.
    pub fn insert_node(&mut self, node: Arc<Node>) -> bool {
        let parent = self.get_parent(&node.header.parent_hash).expect("the tree holds the parent of a new block").id;
        assert!(
            node.id.height == parent.height + 1 && node.id.view >= parent.view,
            "block {:?} must follow its parent {parent:?}",
            node.id
        );
        let extends_tip = node.header.parent_hash == self.get_tip().id.hash;
        if extends_tip {
            self.tip_chain.push(Arc::clone(&node));
            self.tip_usage.add_block(&node, self.get_anchor_interval_ms());
        }
        self.nodes.entry(node.get_key()).or_insert(node);
        extends_tip
    }

    /// Returns the highest descendant of `base`, unless only another branch has reached `view`.
    pub fn find_tip(&self, base: &BlockId, view: View) -> BlockId {
        let get_preference = |node: &&Arc<Node>| (Position::from(node.id), self.is_on_tip_chain(&node.id));
        let descendants = self.list_descendants(&base.hash);
        let tip = descendants.into_iter().max_by_key(get_preference).map_or(*base, |node| node.id);
        if tip.view >= view {
            return tip;
        }
        self.list_nodes().filter(|node| node.id.view == view).max_by_key(get_preference).map_or(tip, |node| node.id)
    }

    /// Returns the blocks that leave the tip's chain.
    pub fn set_tip(&mut self, tip: &BlockId) -> Vec<Arc<Node>> {
        let mut chain: Vec<_> = self.list_ancestry(&tip.hash).cloned().collect();
        chain.reverse();
        self.tip_usage = self.sum_usage(&chain);
        let previous_chain = std::mem::replace(&mut self.tip_chain, chain);
        previous_chain.into_iter().filter(|node| !self.is_on_tip_chain(&node.id)).collect()
    }

    /// Lists the certificates of the anchors in blocks that start below the size in `final_state`, a later head's state.
    /// It omits the final anchor, and each anchor that another of them extends.
    pub fn list_overtaken_certificates(&self, final_state: &RootState) -> Vec<AnchorCertificate> {
        let get_root = |state: &LogState| Some(state.certificate.as_ref()?.statement.checkpoint.root);
        let mut certificates = Vec::new();
        for (log, anchored) in final_state.chain.logs.iter().filter(|(_, state)| state.status.is_active()) {
            let anchors = Vec::from_iter(self.list_nodes().filter_map(|node| {
                let start = self.get_parent(&node.header.parent_hash)?.state.chain.logs.get(log)?;
                let end = node.state.chain.logs.get(log)?;
                (start.get_size() < end.get_size().min(anchored.get_size())).then_some((start, end))
            }));
            let omitted_roots =
                BTreeSet::from_iter(anchors.iter().map(|(start, _)| *start).chain([anchored]).map(get_root));
            let ends = anchors.iter().map(|(_, end)| *end).filter(|end| !omitted_roots.contains(&get_root(end)));
            certificates.extend(ends.filter_map(|end| end.certificate.clone()));
        }
        certificates
    }

    /// Returns the snapshot of `node`, which `head` has made final.
    pub fn create_snapshot(&self, head: CertifiedHeader, node: &Node) -> RootSnapshot {
        let registries = Vec::from_iter(self.list_ancestry(&node.id.hash).map(|node| &node.state.registry));
        self.snapshot.create_successor(head, &node.state, registries.into_iter().rev())
    }

    /// Moves the root to a later final head, and drops every block that does not descend from it.
    /// Returns the blocks of the tip's chain that are dropped and not known to be final.
    pub fn advance_root(&mut self, snapshot: Arc<RootSnapshot>) -> Vec<Arc<Node>> {
        let head = snapshot.head.header.compute_id();
        assert!(
            (head.committee_epoch, head.height) > (self.root.committee_epoch, self.root.height),
            "final head {head:?} must be later than {:?}",
            self.root
        );
        let root = Parent::from_snapshot(&snapshot).id;
        let descendants = if root == head { self.list_descendants(&root.hash) } else { Vec::new() };
        let nodes = descendants.into_iter().map(|node| (node.get_key(), Arc::clone(node))).collect();
        let keeps_tip = self.is_on_tip_chain(&head);
        let mut chain = std::mem::take(&mut self.tip_chain);
        if keeps_tip {
            chain.retain(|node| node.id.height > head.height);
        }
        *self = Self { nodes, ..Self::new(snapshot) };
        if keeps_tip && root == head {
            std::mem::swap(&mut self.tip_chain, &mut chain);
            self.tip_usage = self.sum_usage(&self.tip_chain);
        }
        chain
    }

    /// Lists the tip's chain and the chains that end in `leaves`, parents first.
    pub fn list_chains(&self, leaves: impl IntoIterator<Item = Hash>) -> Vec<&Arc<Node>> {
        let mut branches = BTreeMap::new();
        for leaf in leaves {
            let branch = self.list_ancestry(&leaf).take_while(|node| !self.is_on_tip_chain(&node.id));
            branches.extend(branch.map(|node| ((node.id.height, node.get_key()), node)));
        }
        self.tip_chain.iter().chain(branches.into_values()).collect()
    }

    /// Drops every block outside [`Self::list_chains`].
    pub fn retain_chains(&mut self, leaves: impl IntoIterator<Item = Hash>) {
        self.nodes = self.list_chains(leaves).into_iter().map(|node| (node.get_key(), Arc::clone(node))).collect();
    }

    /// `chain` lists parents first.
    fn sum_usage<'a>(&self, chain: impl IntoIterator<Item = &'a Arc<Node>>) -> WindowUsage {
        let mut usage = WindowUsage::new(&self.snapshot.state);
        for node in chain {
            usage.add_block(node, self.get_anchor_interval_ms());
        }
        usage
    }

    fn get_anchor_interval_ms(&self) -> u64 {
        self.snapshot.state.registry.parameters.anchor_interval_ms
    }

    fn list_descendants(&self, ancestor: &Hash) -> Vec<&Arc<Node>> {
        let mut nodes: Vec<_> = self.nodes.values().collect();
        nodes.sort_by_key(|node| node.id.height);
        let mut hashes = BTreeSet::from([*ancestor]);
        nodes.retain(|node| hashes.contains(&node.header.parent_hash) && hashes.insert(node.id.hash));
        nodes
    }
}
