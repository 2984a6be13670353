"""Checks on a CPU that the device path's work would be in order on a GPU.

Streams are stand-ins with vector clocks. Each operation on the site's copy of the weights gets its
stream's clock as a stamp. Two uses of one storage are a race if either writes, and neither has
waited for the other. It sees no collectives, no graphs, and no reuse of freed memory.
"""

import threading
import traceback
from contextlib import contextmanager, nullcontext
from types import SimpleNamespace

import torch
from headwater.pytorch.devices import bus, readings
from headwater.pytorch.devices.device import DeviceWeights
from headwater.pytorch.steps.memory import Memory
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

TRACED = {
    DeviceWeights: ["compare", "seal", "reset"],
    Memory: ["pull", "push", "take", "hand_over", "distance", "scale_changes"],
}


class Clock(dict):
    """For each stream, the last of its operations that is known to be over."""

    def join(self, other):
        self.update({stream: max(at, self.get(stream, 0)) for stream, at in other.items()})


class Stream:
    def __init__(self, name, host):
        self.name, self.clock, self._host = name, Clock(), host

    def record_event(self):
        clock = Clock(self.clock)
        return SimpleNamespace(clock=clock, synchronize=lambda: self._host.join(clock))

    def wait_event(self, event):
        self.clock.join(event.clock)

    wait_stream = wait_event

    def synchronize(self):
        self._host.join(self.clock)


class Trace(TorchDispatchMode):
    def __init__(self, note):
        super().__init__()
        self._note = note

    def __torch_dispatch__(self, operation, types, given=(), named=None):
        if not operation.is_view:
            for argument, value in zip(operation._schema.arguments, given, strict=False):
                for tensor in filter(torch.is_tensor, tree_leaves(value)):
                    self._note(tensor, bool(argument.alias_info and argument.alias_info.is_write))
        return operation(*given, **named or {})


class StreamOrder:
    """`races` describes each that was found."""

    def __init__(self, monkeypatch):
        self.races = set()
        self._monkeypatch = monkeypatch
        self._host = Clock()  # What the loop has waited for.
        self._default, self._thread = self.stream("default"), threading.local()
        self._uses = {}  # By storage, and then by stream and whether it wrote: the last stamp.
        self._signals = {}  # By a flag's storage, the clock at which the device sets it.
        self._lent = set()  # Storages that the side stream may use.
        self._stand_in_for_cuda()
        self._follow_the_host()
        for owner, names in TRACED.items():
            for name in names:
                self._wrap(owner, name, is_traced=True)

    def stream(self, name):
        return Stream(name, self._host)

    def current(self, *_):
        return getattr(self._thread, "stream", self._default)

    @contextmanager
    def on(self, stream):
        before, self._thread.stream = self.current(), stream
        try:
            yield
        finally:
            self._thread.stream = before

    def _stand_in_for_cuda(self):
        patch = self._monkeypatch.setattr
        streams = {"current_stream": self.current, "stream": self.on}
        patch(bus, "cuda", SimpleNamespace(**vars(torch.cuda) | streams))
        patch(bus, "_stream_on", lambda _: self.stream("side"))
        patch(readings, "_event_behind", lambda _: self.current().record_event())
        patch(torch.Tensor, "record_stream", lambda tensor, _: self._lend(tensor))
        self._wrap(readings, "as_values", after=lambda _: self.current().synchronize())

    def _follow_the_host(self):
        """The library's worker uses a staging once it has seen that staging's flag."""

        def signal(_, done):
            self._signals[_storage_of(done)] = Clock(self.current().clock)

        def unstage(weights):
            if weights._sent:
                self._use_on_host(weights._sent)

        def stage(weights, staged, *_):
            for index in staged:
                self._use_on_host(weights._stagings[index])

        self._wrap(bus.Bus, "signal", after=signal)
        self._wrap(DeviceWeights, "allocate", after=lambda x, _: self._lend(x._stagings[-1]))
        self._wrap(DeviceWeights, "_finish_update", before=unstage)
        self._wrap(DeviceWeights, "merge", before=stage, is_traced=True)

    def _wrap(self, owner, name, before=None, after=None, is_traced=False):
        call = getattr(owner, name)

        def wrapped(*given, **named):
            if before:
                before(*given)
            with Trace(self._use_on_device) if is_traced else nullcontext():
                result = call(*given, **named)
            if after:
                after(*given)
            return result

        self._monkeypatch.setattr(owner, name, wrapped)

    def _lend(self, tensors):
        self._lent.update(map(_storage_of, tree_leaves(tensors)))

    def _use_on_device(self, tensor, writes):
        stream = self.current()
        stream.clock.join(self._host)
        stream.clock[stream] = stream.clock.get(stream, 0) + 1
        self._check(tensor, writes, stream.clock, stream.name)
        self._uses.setdefault(_storage_of(tensor), {})[stream, writes] = stream.clock[stream]
        # The source of the flags is one value, and lasts as long as the bus.
        if stream.name == "side" and tensor.numel() > 1 and _storage_of(tensor) not in self._lent:
            self.races.add(f"the side stream uses memory without record_stream: {_where()}")

    def _use_on_host(self, staging):
        clock = self._signals.get(_storage_of(staging.done), {})
        self._host.join(clock)
        for tensor in tree_leaves(staging.host):
            self._check(tensor, True, clock, "host")

    def _check(self, tensor, writes, clock, user):
        for (stream, wrote), at in self._uses.get(_storage_of(tensor), {}).items():
            if tensor.numel() and (writes or wrote) and clock.get(stream, 0) < at:
                self.races.add(f"{user} doesn't wait for {stream.name}: {_where()}")


def _storage_of(tensor):
    """Torch gives one object for a storage while that object is kept."""
    return tensor.untyped_storage()


def _where():
    ours = [each for each in traceback.extract_stack() if "/headwater/pytorch/" in each.filename]
    return " < ".join(each.name for each in ours[:-4:-1])
