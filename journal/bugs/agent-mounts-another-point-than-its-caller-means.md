# The agent mounted another point than its caller meant

**Found by** an independent hunt through e47d27c6.

**How it showed.** With `TZ` set, or in a container with another zone, `URL@19:30` meant one point to the command and another to the agent.

**Cause.** The request carried the time as it was typed, and the agent clears the environment.

**Fix.** The request carries the caller's zone, by name if it has one. The agent takes only a zone that it knows or that is spelt out, and never a path. Turning the time into an instant would not do, since `URL@2d` may also be a snapshot's name.

**Test.** `connectors/agent-mounts-another-point-than-its-caller-means`.
