// Turns SIGTERM and SIGINT into a flag, so that a program can end tidily.
#pragma once

namespace headwater::lab {

void CatchStopSignals();
bool StopSignalled();

}  // namespace headwater::lab
