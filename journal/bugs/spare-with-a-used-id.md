# spare-with-a-used-id: a reshape admitted a spare that had the id of a removed voter

**Fixed.** Found by a tester who had not written the code. No answer was wrong.

**How it showed.** d and e came from one image, in which the server had once been started as a spare. d joined and was replaced, and then e joined under the same id. When the retired d was started again, it deposed e whenever that led.

**Cause.** A spare draws its id at its first start, so we took any spare's for new.

**Fix.** A reshape refuses a spare whose id has had a vote in any configuration that the cluster remembers, and says to empty its directory.

**Test.** A case of `TestPlan` in `internal/core/membership`.

**Cost.** None. A repair does not make this check, since nobody would see its refusal. While d is still a member, a reshape takes e for d at another address, and reports that there is nothing to change. Make images before a server's first start.
