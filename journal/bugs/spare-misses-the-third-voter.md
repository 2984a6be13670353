# A spare that started without its head didn't know of a third voter

**Found by** an independent test of changing the voters.

**How it showed.** A run began with two voters and gained a third. One region lost power, and only its spare returned. The spare took nothing in 45 s.

**Cause.** With two voters no spare replaces a head. The spare went by the cluster file's voters, and only its head would have told it of the change.

**Fix.** Such a spare asks the other regions who votes, for as long as stripe 0 is vacant.

**Test.** `test_a_spare_that_starts_alone_knows_of_a_third_voter`.

**Cost.** With two voters and a head down, its spare makes a handshake every half `takeover_s`.
