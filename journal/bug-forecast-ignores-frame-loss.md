# A forecast ignored lost frames

**Found by** the comparison of forecasts with the execution log, in seed 6,200,014. At 20% frame loss, a software load ran later than the late case of a forecast of 100%.

**Cause.** An image was assumed to get 85% of every uplink. That was measured at 2% loss, and nothing told the ground about any other.

**Fix.** The link counts the data frames of two-way passes and those that repeat a lost one, and each gateway reports both per satellite. An image gets 86.7% of the capacity, times the share that is not lost.
A link with few frames takes the estimate of its station, and a station that of the fleet. The trials spread the loss by the estimate's standard error, so the late case is cautious until frames have been counted.

**Rejected.** A lower constant makes every forecast of a good link late. The bytes that past passes have carried say nothing before the first image, because most passes are idle.

**Tests.** `forecast_software_load_under_heavy_frame_loss`.
