# T-1005, C-1007, C-1005, C-1006 Speed limits and stays

**Found** by scripted scenes (T-1005), and by working the console as an operator would.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| T-1005, C-1007 | craft at 18 to 40 knots never breached a limit of 10 | twice the velocity's sigma was taken off the speed, and that allows for a turn | the speed as last measured, less at most 2 knots if it is broadcast, or 3 if it has been kept up | `TestAFastCraftBreachesASpeedLimitThoughItMayTurn` |
| C-1005 | "makes 5 knots, over the limit of 6", for good | the same margin kept the alert open | it ends once the speed made good is within the limit too, and until then says that the vessel has been over it | `TestASpeedAlertEndsOnceItsVesselHasSlowed` |
| C-1006 | "has stayed for over the 120 minutes", after 13 | an open alert was never held to a new limit | it ends if the limit is raised beyond the stay, and the count goes on | `TestAStayIsJudgedByItsZonesPresentLimit` |

**Cost.** A broadcast speed counts so only once it is repeated: see [T-2421](T-2421-one-wrong-speed-breached-a-limit.md).
