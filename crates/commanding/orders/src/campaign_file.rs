//! The TOML or CSV file of a campaign.

use crate::campaign_stages::{StageLinker, Stages};
use crate::campaign_table::TIME_FIELDS;
use crate::campaign_table::{RowArguments, split_row};
use crate::{Dictionaries, DraftContext, OrderError, Schedule, check_packet, parse_time};
use itertools::Itertools;
use orbital_contact_plan::parse_duration;
use orbital_contact_plan::table::{Row, Table, parse_integer};
use orbital_contact_plan::{NodeNames, StatedZone};
use orbital_protocol::*;
use serde::Deserialize;
use std::collections::BTreeMap;
use toml::Value;

/// One operator's share of the commands that a gate keeps waiting, besides those of timed sequences.
const MAX_COMMANDS_PER_SATELLITE: usize = 128;

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CampaignFile {
    name: String,
    /// The satellites of each stage of a rollout.
    #[serde(default)]
    stages: Vec<Value>,
    // These are the defaults of the steps.
    reason: Option<String>,
    satellites: Option<Value>,
    not_before: Option<Value>,
    not_after: Option<Value>,
    valid_for: Option<String>,
    #[serde(rename = "step", default)]
    steps: Vec<Step>,
    #[serde(skip)]
    node_names: NodeNames,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Step {
    command: Option<String>,
    arguments: Option<toml::Table>,
    packet: Option<String>,
    image: Option<String>,
    reason: Option<String>,
    satellites: Option<Value>,
    not_before: Option<Value>,
    not_after: Option<Value>,
    valid_for: Option<String>,
    execute_at: Option<Value>,
    tolerance: Option<String>,
    /// Whether the step runs even if the satellite's previous step has not been executed.
    #[serde(default)]
    independent: bool,
    /// For a row of a table, this replaces `arguments`.
    #[serde(skip)]
    row_arguments: Option<RowArguments>,
}

impl CampaignFile {
    fn parse_toml(text: &str) -> Result<Self, OrderError> {
        toml::from_str(text).map_err(|error| error.to_string().trim_end().to_owned().into())
    }

    /// Parses a `file_name` that ends in `.csv` or `.tsv` as a table with one step in each row, and any other as TOML.
    pub fn parse_named(file_name: &str, text: &str) -> Result<Self, OrderError> {
        Self::parse_with_names(file_name, text, NodeNames::default())
    }

    /// Like [`Self::parse_named`]. The file can name satellites by `node_names`.
    pub fn parse_with_names(file_name: &str, text: &str, node_names: NodeNames) -> Result<Self, OrderError> {
        let (name, extension) = file_name.rsplit_once('.').unwrap_or_default();
        if !["csv", "tsv"].contains(&extension.to_lowercase().as_str()) {
            return Ok(Self { node_names, ..Self::parse_toml(text)? });
        }
        let table = Table::parse(text, &["satellite", "satellites"])?;
        let table = table.ok_or_else(|| "expected a header with the columns satellite and command".to_owned())?;
        let stated_zones = StatedZone::list_in_titles(&table);
        let steps = table.parse_rows(|row| Step::from_row(&table, row, &stated_zones, &node_names))?;
        Ok(Self { name: name.into(), steps, node_names, ..Self::default() })
    }

    /// Lists the images that the steps load. The paths are relative to the file's directory.
    pub fn list_image_paths(&self) -> impl Iterator<Item = &str> {
        self.steps.iter().filter_map(|step| step.image.as_deref()).unique()
    }

    /// Returns the campaign's orders, by stage, step and satellite, or by satellite if they form sequences. `images` maps [`Self::list_image_paths`].
    pub fn draft_orders(
        &self,
        context: &DraftContext,
        dictionaries: &Dictionaries,
        images: &BTreeMap<String, BlobId>,
    ) -> Result<Vec<CommandOrder>, OrderError> {
        if !(1..=MAX_NAME_BYTES).contains(&self.name.len()) || self.steps.is_empty() {
            return Err(
                format!("a campaign needs a name of 1 to {MAX_NAME_BYTES} bytes, and at least one [[step]]").into()
            );
        }
        let fleet = Vec::from_iter(context.state.registry.list_satellites());
        let stages = Stages::parse(&Vec::from_iter(self.stages.iter().map(format_plain)), &fleet, |text| {
            parse_satellites(text, fleet.clone(), &self.node_names)
        })?;
        let mut orders = Vec::new();
        let mut step_numbers = Vec::new();
        let mut steps_by_satellite = BTreeMap::new();
        for (step, number) in self.steps.iter().zip(1..) {
            let add_number = |error| OrderError::InvalidInput(format!("step {number}: {error}"));
            let action = step.create_action(&context.state.registry, dictionaries, images).map_err(add_number)?;
            for order in self.draft_step(step, &stages, context, action).map_err(add_number)? {
                let steps: &mut SatelliteSteps = steps_by_satellite.entry(order.satellite).or_default();
                steps.append_order(&order, step.independent, context).map_err(add_number)?;
                orders.push((order, !step.independent));
                step_numbers.push(number);
            }
            if orders.len() > MAX_CAMPAIGN_COMMAND_COUNT {
                return Err(add_number(format!("the campaign exceeds {MAX_CAMPAIGN_COMMAND_COUNT} commands").into()));
            }
        }
        let registry = &context.state.registry;
        let has_sequences =
            !stages.has_later_stage() && orders.iter().all(|(order, _)| order.can_join_sequence(registry));
        let mut counts = BTreeMap::<_, usize>::new();
        for ((order, _), number) in orders.iter().zip(step_numbers) {
            let count = counts.entry(order.satellite).or_default();
            *count += usize::from(!has_sequences || order.execute_at.is_none());
            if *count > MAX_COMMANDS_PER_SATELLITE {
                return Err(OrderError::InvalidInput(format!(
                    "step {number}: satellite {} gets more than {MAX_COMMANDS_PER_SATELLITE} commands; only the timed ones of a \
                     campaign of routine packets can exceed that, in format 4",
                    order.satellite
                )));
            }
        }
        stages.arrange_orders(&mut orders, context.utc)?;
        if has_sequences {
            arrange_sequences(&mut orders);
        }
        let (mut orders, follows_previous): (Vec<_>, Vec<_>) = orders.into_iter().unzip();
        link_orders(&self.name, &mut orders, &follows_previous, &stages, registry);
        for order in orders.iter().filter(|order| !order.list_prerequisites().is_empty()) {
            SignedCommand::create_unsigned(order.clone()).check_limits(registry)?;
        }
        Ok(orders)
    }

    fn draft_step(
        &self,
        step: &Step,
        stages: &Stages,
        context: &DraftContext,
        action: CommandAction,
    ) -> Result<Vec<CommandOrder>, OrderError> {
        let (not_after, valid_for) = match (&step.not_after, &step.valid_for) {
            (None, None) => (&self.not_after, &self.valid_for),
            own => own,
        };
        if not_after.is_some() && valid_for.is_some() {
            return Err("give not_after or valid_for, not both".to_owned().into());
        }
        let parse_time_field = |name, value: Option<&Value>| {
            let parse_text = |text: String| parse_time(&text).map_err(|error| format!("{name} is {text:?}: {error}"));
            value.map(format_plain).map(parse_text).transpose()
        };
        let parse_duration_field = |name, text: &Option<String>| {
            text.as_deref().map(parse_duration).transpose().map_err(|error| format!("{name}: {error}"))
        };
        let schedule = Schedule {
            not_before: parse_time_field("not_before", step.not_before.as_ref().or(self.not_before.as_ref()))?,
            not_after: parse_time_field("not_after", not_after.as_ref())?,
            valid_for: parse_duration_field("valid_for", valid_for)?,
            execute_at: parse_time_field("execute_at", step.execute_at.as_ref())?,
            tolerance: parse_duration_field("tolerance", &step.tolerance)?,
        };
        let fleet = context.state.registry.list_satellites().into_iter().collect();
        let satellites = step.satellites.as_ref().or(self.satellites.as_ref());
        let satellites = match satellites {
            None if !self.stages.is_empty() => stages.list_satellites(),
            _ => parse_satellites(&satellites.map(format_plain).unwrap_or_default(), fleet, &self.node_names)?,
        };
        let reason = step.reason.as_ref().or(self.reason.as_ref());
        let draft_order = |satellite| {
            let stage_number = stages.get_stage_number(satellite)?;
            context.draft_staged_order(satellite, action.clone(), schedule, reason.cloned(), stage_number)
        };
        satellites.into_iter().map(draft_order).collect()
    }
}

impl Step {
    fn from_row(table: &Table, row: &Row, stated_zones: &[StatedZone], names: &NodeNames) -> Result<Self, String> {
        let (fields, arguments) = split_row(table, row)?;
        let times = TIME_FIELDS.iter().filter_map(|name| fields.get(*name)?.as_str());
        for time in times.filter(|time| time.contains(':')) {
            stated_zones.iter().try_for_each(|zone| zone.check_time(time))?;
        }
        if !fields.contains_key("satellites")
            || !["command", "packet", "image"].iter().any(|key| fields.contains_key(*key))
        {
            return Err("a row needs a satellite, and a command, packet or image".into());
        }
        parse_satellites(&format_plain(&fields["satellites"]), Vec::new(), names)?;
        if !fields.contains_key("command")
            && let Some(name) = arguments.match_definitions(&[])?.keys().next()
        {
            return Err(format!("the column {name:?} is an argument, but the row has no command"));
        }
        Ok(Self { row_arguments: Some(arguments), ..fields.try_into().map_err(|error| error.to_string())? })
    }

    fn create_action(
        &self,
        registry: &Registry,
        dictionaries: &Dictionaries,
        images: &BTreeMap<String, BlobId>,
    ) -> Result<CommandAction, OrderError> {
        match (&self.command, &self.arguments, &self.packet, &self.image) {
            (Some(name), _, None, None) => {
                let dictionary = dictionaries.get_current(registry)?;
                let arguments = match &self.row_arguments {
                    Some(arguments) => arguments.match_definitions(&dictionary.list_arguments(name)?)?,
                    None => self.arguments.as_ref().map(convert_table).unwrap_or_default(),
                };
                Ok(CommandAction::Packet { bytes: dictionary.encode_packet(name, &arguments)? })
            }
            (None, None, Some(digits), None) => {
                let bytes = parse_hex_bytes(digits)?.into_vec();
                check_packet(&bytes)?;
                Ok(CommandAction::Packet { bytes })
            }
            (None, None, None, Some(path)) => Ok(CommandAction::SoftwareLoad {
                image: *images.get(path).ok_or_else(|| format!("image {path:?} was not read"))?,
            }),
            _ => Err("give exactly one of command (with its arguments), packet and image".to_owned().into()),
        }
    }
}

/// Makes the orders of each satellite consecutive, with consecutive nonces, so that [`SignedCommand::sign_orders`] signs them
/// together. The satellites keep the order of their first steps.
fn arrange_sequences(orders: &mut [(CommandOrder, bool)]) {
    let satellites = Vec::from_iter(orders.iter().map(|(order, _)| order.satellite).unique());
    orders.sort_by_cached_key(|(order, _)| satellites.iter().position(|satellite| *satellite == order.satellite));
    for index in 1..orders.len() {
        let previous = orders[index - 1].0.clone();
        orders[index].0.continue_nonce(&previous);
    }
}

/// If one order needs an approver then all do, so that no part of a sequence runs before its review.
fn link_orders(
    name: &str,
    orders: &mut [CommandOrder],
    follows_previous: &[bool],
    stages: &Stages,
    registry: &Registry,
) {
    let needs_approver = stages.has_later_stage() || orders.iter().any(|order| order.needs_two_signers(registry));
    let command_count = u16::try_from(orders.len()).expect("the caller has checked MAX_CAMPAIGN_COMMAND_COUNT");
    let mut previous = None;
    let mut last_by_satellite = BTreeMap::new();
    let mut stage_linker = StageLinker::default();
    for ((order, follows_previous), index) in orders.iter_mut().zip(follows_previous).zip(0..) {
        order.predecessor = if *follows_previous { last_by_satellite.get(&order.satellite).copied() } else { None };
        order.extensions.needs_approver = needs_approver;
        order.extensions.campaign = Some(Box::new(CampaignLink { name: name.into(), index, command_count, previous }));
        stage_linker.link_order(stages, order);
        previous = Some(order.compute_id());
        last_by_satellite.extend(previous.map(|id| (order.satellite, id)));
    }
}

/// The steps of one satellite so far.
#[derive(Default)]
struct SatelliteSteps {
    /// The earliest time at which the last step can run.
    earliest_time: MissionTime,
    timed_actions: Vec<(MissionTime, CommandAction)>,
    last_order: Option<CommandOrder>,
}

impl SatelliteSteps {
    fn append_order(
        &mut self,
        order: &CommandOrder,
        is_independent: bool,
        context: &DraftContext,
    ) -> Result<(), OrderError> {
        let satellite = order.satellite;
        let ready_time = if is_independent { MissionTime::ZERO } else { self.earliest_time };
        self.earliest_time = ready_time.max(order.execute_at.unwrap_or(order.not_before));
        if let Some(time) = order.execute_at {
            let timed_action = (time, order.action.clone());
            if self.timed_actions.contains(&timed_action) {
                let time = context.utc.format_time(time);
                return Err(format!("an earlier step gives satellite {satellite} the same command at {time}").into());
            }
            self.timed_actions.push(timed_action);
        }
        if order.get_start_deadline() < ready_time {
            let [deadline, ready_time] =
                [order.get_start_deadline(), ready_time].map(|time| context.utc.format_time(time));
            return Err(format!(
                "it must start by {deadline}, but follows a step of satellite {satellite} at {ready_time}"
            )
            .into());
        }
        let predecessor = self.last_order.replace(order.clone());
        if !is_independent && predecessor.is_some_and(|predecessor| !order.can_follow(&predecessor)) {
            return Err(format!(
                "it can start over {} days after the window of the previous step of satellite {satellite}, which the \
                 satellite has forgotten by then; make it independent, or issue it later",
                SUCCESS_RETENTION_MS / 86_400_000
            )
            .into());
        }
        Ok(())
    }
}

/// Returns a value as it would be typed on the command line.
fn format_plain(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Datetime(time) => time.to_string(),
        Value::Array(items) => items.iter().map(format_plain).join(","),
        _ => value.to_string(),
    }
}

fn convert_table(table: &toml::Table) -> crate::Arguments {
    table.iter().map(|(name, value)| (name.clone(), convert_value(value))).collect()
}

/// A number stays one, so that a string or binary argument refuses it: `0x10` must not become the text `16`.
fn convert_value(value: &Value) -> serde_json::Value {
    match value {
        Value::Integer(integer) => (*integer).into(),
        Value::Float(float) => (*float).into(),
        Value::Array(items) => items.iter().map(convert_value).collect(),
        Value::Table(table) => convert_table(table).into(),
        _ => format_plain(value).into(),
    }
}

/// Parses `all`, or names, numbers and ranges as in `1-20, 25`.
fn parse_satellites(text: &str, fleet: Vec<NodeId>, names: &NodeNames) -> Result<Vec<NodeId>, String> {
    if text.trim().eq_ignore_ascii_case("all") {
        return Ok(fleet);
    }
    let parse_number = |text: &str| parse_integer(text.trim()).filter(|id: &NodeId| id.is_satellite());
    let mut satellites = std::collections::BTreeSet::new();
    for part in text.split(',') {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        let named = names.find_node(part.trim())?.filter(|node| node.is_satellite()).map(|node| (node, node));
        let range = named.or(parse_number(first).zip(parse_number(last))).filter(|(first, last)| first <= last);
        let (first, last) =
            range.ok_or_else(|| format!("satellites is {text:?}; expected \"all\", [1, 2] or \"1-20, 25\""))?;
        for satellite in (first.0..=last.0).map(NodeId) {
            let is_new = satellites.insert(satellite);
            if !is_new {
                return Err(format!("satellites lists {satellite} twice"));
            }
        }
    }
    Ok(Vec::from_iter(satellites))
}
