# A forecast gave an image a fixed share of every pass

**Found by** the comparison of forecasts with the execution log, in seed 6,200,014. A load of 8 kB was forecast with 100% for its target's first pass, and ran 2.7 hours later.

**Cause.** An image was assumed to get 85% of an uplink's capacity, as it does in 8 minutes at 2,000 bytes/s with 2% of the frames lost.

**Wrong guess: the seed's 20% frame loss explains it.** With the loss measured, the late case moved by 12 s and the test still failed. The uplink has 250 bytes/s and lasts under two minutes.
Its frames are 250 bytes long, of which 102 are overhead, and root traffic and six commands filled the rest. No chunk was sent at all.

**Fix.** The three costs are separate.

| Cost | Model |
|---|---|
| Framing | From the frame size at the contact's rate |
| Lost frames | The link counts the data frames of two-way passes and those that repeat a lost one, and each gateway reports both per satellite. A link with few frames takes the estimate of its station, and a station that of the fleet |
| Other traffic | Bytes at the start of each pass, not a share of it: a median of 2 kB per satellite, up to 24 kB |

The trials spread the last two, so the late case is cautious for a short pass, and until frames have been counted. A usual pass still gives 85%.

**Rejected.** A lower constant makes every forecast of a good link late. The bytes that past passes have carried say nothing before the first image, because most passes are idle.

**Tests.** `forecast_software_load_under_heavy_frame_loss`, `delay_image_by_reported_frame_loss`.
