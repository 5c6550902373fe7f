//! An archive names the others of its group relative to itself, so that the group can be copied to another path or bucket.

/// Both arguments are absolute paths or URLs, without `..`.
pub(crate) fn find_relative_location(base: &str, location: &str) -> String {
    let [base_components, components] = [base, location].map(split_location);
    let common_count = base_components.iter().zip(&components).take_while(|(first, second)| first == second).count();
    if common_count == 0 {
        return location.into();
    }
    let parents = std::iter::repeat_n("..", base_components.len() - common_count);
    Vec::from_iter(["."].into_iter().chain(parents).chain(components[common_count..].iter().copied())).join("/")
}

/// Inverts [`find_relative_location`].
pub(crate) fn resolve_location(base: &str, relative: &str) -> String {
    if !relative.starts_with('.') {
        return relative.into();
    }
    let absolute_base = std::path::absolute(base).ok().filter(|_| !base.contains("://"));
    let base = absolute_base.as_ref().map_or(base.into(), |path| path.to_string_lossy());
    let mut components = Vec::new();
    for component in split_location(&base).into_iter().chain(split_location(relative)) {
        match component {
            "." => {}
            ".." => drop(components.pop()),
            _ => components.push(component),
        }
    }
    components.join("/")
}

fn split_location(location: &str) -> Vec<&str> {
    location.trim_end_matches('/').split('/').collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolve_locations_at_their_origin_and_in_a_copy() {
        let locations = ["/a/1/m", "/a/2/m", "/b", "s3://bucket/a/1", "s3://bucket/a/2", "s3://other/2"];
        for base in locations {
            for location in locations {
                assert_eq!(resolve_location(base, &find_relative_location(base, location)), location, "{base}");
            }
        }
        let relative = find_relative_location("s3://bucket/center/1/mirror/", "s3://bucket/center/2/mirror/");
        assert_eq!(resolve_location("/copy/x/../1/mirror", &relative), "/copy/2/mirror");
    }
}
