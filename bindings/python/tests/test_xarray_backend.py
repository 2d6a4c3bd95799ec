"""`xarray.open_dataset` of a URL gives what xarray's own engines read from a local copy."""

import gc
import pickle
import subprocess

import numpy as np
import pytest
import xarray as xr

import piecelog

NETCDF_FORMATS = ["NETCDF3_CLASSIC", "NETCDF3_64BIT", "NETCDF3_64BIT_DATA", "NETCDF4"]


@pytest.fixture
def publish(cluster, client, directory, monkeypatch):
    """A function that stores and tags a local file, overwrites it, and returns the tag's URL."""
    monkeypatch.setenv("PIECELOG_CONFIG", str(cluster.config))

    def store_and_overwrite(path, suffix="@step-*"):
        file = client.create(f"{directory}/{path.name}")
        file.write(0, path.read_bytes())
        if suffix:
            file.add_tag("step-1")
            file.write(0, bytes(path.stat().st_size))
        return f"piecelog://{file.path}{suffix}"

    return store_and_overwrite


def create_dataset():
    generator = np.random.default_rng(1)
    temperature = generator.random((4, 5, 7), np.float32)
    temperature[1, 2, 3] = np.nan
    variables = {
        "temperature": (("time", "y", "x"), temperature, {"units": "K", "range": [0.0, 1.0]}),
        "flag": (("time", "x"), generator.integers(100, size=(4, 7), dtype=np.int8)),
        "height": (("y", "x"), generator.random((5, 7))),
        "station": ("y", ["a", "bc", "", "déf", "g"]),
        "member": ((), np.int16(7)),
    }
    times = np.arange("2027-01-01", "2027-01-05", dtype="datetime64[D]").astype("datetime64[ns]")
    return xr.Dataset(variables, {"time": times}, {"title": "forecast"})


@pytest.mark.parametrize("names", [None, ["flag"]])
@pytest.mark.parametrize("netcdf_format", NETCDF_FORMATS)
def test_netcdf_and_its_slices(publish, tmp_path, netcdf_format, names):
    source, path = tmp_path / "source.nc", tmp_path / "grid.nc"
    dataset = create_dataset()[names].drop_vars("time") if names else create_dataset()
    dataset.to_netcdf(source, format="NETCDF3_CLASSIC", unlimited_dims=["time"])
    kind = str([1, 2, 5, 3][NETCDF_FORMATS.index(netcdf_format)])
    subprocess.run(["nccopy", "-k", kind, source, path], check=True)
    with xr.open_dataset(path) as expected, xr.open_dataset(publish(path), cache=False) as actual:
        xr.testing.assert_identical(actual, expected)
        assert actual.encoding["unlimited_dims"] == {"time"}
        for time in [2, slice(1, 3), slice(None, None, -2), slice(0, 0), [3, 0]]:
            for x in [6, slice(None), slice(2, 5), slice(1, None, 3)]:
                selection = {"time": time, "x": x}
                xr.testing.assert_identical(actual.isel(selection), expected.isel(selection))


@pytest.mark.parametrize("netcdf_format", ["NETCDF3_64BIT", "NETCDF4"])
def test_pickled_dask_dataset_keeps_its_version(publish, client, tmp_path, netcdf_format):
    create_dataset().to_netcdf(path := tmp_path / "grid.nc", format=netcdf_format)
    url = publish(path, suffix="")
    with xr.open_dataset(url, chunks={"time": 1}) as dataset:
        client.open(url.removeprefix("piecelog://")).truncate(0)
        actual = pickle.loads(pickle.dumps(dataset)).temperature
    gc.collect()
    np.testing.assert_array_equal(actual, create_dataset().temperature)


@pytest.mark.parametrize("suffix", ["", "@step-*"])
@pytest.mark.parametrize("grib_format", ["grb", "grb2"])
def test_grib(publish, tmp_path, grib_format, suffix):
    path = tmp_path / "forecast.grib"
    for hour in [0, 6, 12]:
        operators = [f"settaxis,2027-01-10,{hour}:00:00", f"-random,r36x18,{hour + 1}"]
        subprocess.run(["cdo", "-s", "-f", grib_format, *operators, tmp_path / "part"], check=True)
        with path.open("ab") as output:
            output.write((tmp_path / "part").read_bytes() + bytes(hour))
    with xr.open_dataset(path) as expected, xr.open_dataset(publish(path, suffix)) as actual:
        assert 3 in actual.sizes.values()
        xr.testing.assert_equal(actual, expected)


def test_grib_message_with_several_fields(publish, tmp_path):
    import eccodes

    message = eccodes.codes_grib_multi_new()
    for level in [500, 850]:
        field = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
        eccodes.codes_set(field, "level", level)
        eccodes.codes_set_values(field, np.arange(eccodes.codes_get_size(field, "values")) + level)
        eccodes.codes_grib_multi_append(field, 4, message)
    with (path := tmp_path / "wind.grib2").open("wb") as output:
        eccodes.codes_grib_multi_write(message, output)
    assert path.read_bytes().count(b"GRIB") == 1
    temperature = xr.open_dataset(publish(path)).t
    gc.collect()
    assert temperature.min(["latitude", "longitude"]).values.tolist() == [850, 500]


@pytest.mark.parametrize(
    ("length", "cause"),
    [(0, "neither NetCDF nor GRIB"), (40, "beyond the file"), (-8, "ends before")],
)
def test_incomplete_file_is_an_error(publish, tmp_path, length, cause):
    create_dataset().to_netcdf(path := tmp_path / "grid.nc", format="NETCDF3_64BIT")
    path.write_bytes(path.read_bytes()[:length])
    with pytest.raises(piecelog.InvalidArgumentError, match=cause):
        xr.load_dataset(publish(path, suffix=""))
