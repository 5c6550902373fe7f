//! Node configuration files, key files and the mission clock.
