import django.db.models.deletion
from django.db import migrations, models


class Migration(migrations.Migration):

    initial = True

    dependencies = [
    ]

    operations = [
        migrations.CreateModel(
            name="Order",
            fields=[
                ("id", models.BigAutoField(auto_created=True, primary_key=True, serialize=False, verbose_name="ID")),
                ("customer", models.CharField(db_index=True, max_length=100)),
                ("total", models.DecimalField(decimal_places=2, max_digits=12)),
                ("quantity", models.IntegerField()),
                ("fax", models.CharField(default="none", max_length=20)),
            ],
            options={
                "db_table": "orders",
                "constraints": [models.CheckConstraint(condition=models.Q(("total__gte", 0)), name="positive_total")],
            },
        ),
        migrations.CreateModel(
            name="Line",
            fields=[
                ("id", models.BigAutoField(auto_created=True, primary_key=True, serialize=False, verbose_name="ID")),
                ("order", models.ForeignKey(on_delete=django.db.models.deletion.CASCADE, to="shop.order")),
            ],
        ),
    ]
