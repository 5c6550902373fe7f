"""The console in headless Chromium and Firefox, against real clusters."""
