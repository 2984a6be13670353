// Passes a failure up to the caller.
#pragma once

// Returns the error of a Status or a Result, if it holds one.
#define HW_TRY(expression)                                                            \
  do {                                                                                \
    if (const auto& hw_tried = (expression); !hw_tried.ok()) return hw_tried.error(); \
  } while (false)
