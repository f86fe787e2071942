# Bytes per uploaded photo

## Problem
The target is 1.2 bytes up per byte of photo, on a 300 kbit/s uplink with 2% burst loss and wakes of 7 s. Photos of 20 KB took 1.42 in
`checked` mode, and 1.75 in `strict` mode. Nobody had broken that down.

## Breakdown
Counters in the device and in the QUIC driver gave these bytes for a device with ten photos of 20 KB, which needs two wakes. The link counted 275 KB.

| Part | KB | Source |
| --- | --- | --- |
| The photos | 200 | |
| IP, UDP and QUIC headers | 12 | Calculated, for datagrams of 1,200 bytes |
| Scripts, syncs and lists of chunks | 5 | Measured |
| Lost packets | 4 | Measured |
| Parity and repeated flights | 27 | Measured |
| Handshakes, acknowledgements, and chunks that the end of a wake cut off | 27 | The remainder |

A bulk upload has no parity, but the rule held only while *every* request was a bulk request. Each photo's write is a small request, which
stays open for a round trip and the queue. So nearly all chunks of small photos had parity. In `strict` mode, a 20 KB photo travels in
the pages of an exchange, and redundancy was 63 KB.

## Changes
`checked` mode unless named, a development build on a loaded machine, one run per cell. The first two columns have 30 devices, and the third 3 or 10.

| Change | 20 KB | 400 KB | 5 MB | 20 KB, `strict` |
| --- | --- | --- | --- | --- |
| Before | 1.39 | 1.20 | 1.18 | 1.77 |
| No parity while any long upload is open | 1.22 | 1.18 | 1.17 | 1.31 |
| And chunks of 8 KiB instead of 16 KiB | 1.15 | 1.16 | 1.16 | |

A small request loses little without parity there, since the packets that follow it reveal its loss within a round trip. Smaller chunks
cost up to twice the requests on a slow link, each with a log entry. A fast link still sends up to 1 MiB in one request.

A wrong guess was that each chunk carries the whole token. Requests up to 20 KiB are already compressed against the connection's first.

`strict` cannot reach the target with small photos: their pages and headers alone are about 1.2 times the photo.

## Result
`photos.toml`, scale 1, the release build of `ca6dc4a`, on one machine. Every photo committed. The three `checked` runs had different seeds.

| Mode | 20 KB | 400 KB | 5 MB |
| --- | --- | --- | --- |
| `checked` | 1.171, 1.161, 1.157 | 1.165, 1.157, 1.163 | 1.163, 1.158, 1.158 |
| `script` | 1.168 | 1.164 | 1.163 |
| `strict` | 1.318 | 1.193 | 1.164 |
