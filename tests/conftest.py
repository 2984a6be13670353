def pytest_collection_modifyitems(items):
    """The lab's runs take minutes. Begun last, they would keep the suite waiting for one worker."""
    items.sort(key=lambda item: item.path.name != "test_runs.py")
